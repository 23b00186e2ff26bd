# The bulk writer exceeded its rate, and returned to a paused node

**Found by** two independent testers (models) of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `import` exceeded `--max-rate` after an outage | Only first attempts were limited | Every attempt is | `TestMaxRateDelaysRetries` |
| One paused non-voter failed 7 of 8 imports | Reloading the routes erased the record of the failed node | The writer avoids it for 30 s | `TestFailedHolderIsAvoidedAfterTheRoutesAreReloaded` |

**Cost.** A node that restarts at once gets no bulk writes for 30 s. Not measured.
