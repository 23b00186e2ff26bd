# Two external services were trusted unchecked

**Found by** independent testers (models), as leads from the code.

| Symptom and cause | Fix | Test | Cost |
|---|---|---|---|
| An S3 service that ignores `If-Match` was accepted. A fenced run can there commit a manifest whose files its successor deletes | Before its first update, a run makes two writes whose conditions are false, and fails if one succeeds | `TestUpdateRefusesServiceThatIgnoresCondition` | Three requests in each run, and one small object |
| A chronyd that follows a server in `local` mode reports itself synchronized, so the node had a bound on a free-running clock | A stratum above 10, that mode's default, gives no bound without `chrony_allow_local` | `TestChronyBound` | Such a cluster needs that setting |

A server with `local stratum 1` gives the same tracking data as a real one. It is a wrong source, which the voters' witness covers.
