# FollowChanges failed if it started during an outage

**Found by** an independent test of `ef148fdb`. It is [the bug of `leasekv changes`](changes-exits-at-start.md) in the Go client, which called `Connect` instead of `ConnectWithRetries`.

**Test.** `TestGoFollowerWaitsForANodeAtItsStart`.
