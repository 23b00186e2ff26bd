# A restore reported success after a forced recovery, and printed too early a start

**Found by** an independent tester (a model) of the tools.

**Symptom.** With `recover --accept-data-loss` during a restore, 3,600 of 6,000 keys were missing after status 0. Beside a paused node, a restore undid writes made up to 3 s after the time that it printed.

**Cause.** Only the fence's reader could notice the recovery, and it may be behind. The printed time was the earliest of the ranges' starts.

**Fix.** A restore takes a second cursor after its start, and prints that time. After its last write it takes a third, and fails if an epoch differs from the second.

**Tests.** `TestRestoreFailsAfterForcedRecovery`, `TestReportedStartFollowsEveryWriteThatRestoreUndoes`.

**Cost.** Two more cursors for each restore; not measured. A lossless recovery fails the restore too.
