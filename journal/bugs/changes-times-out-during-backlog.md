# A reader timed out while a node sent its backlog

**Found by** an independent tester (a model) of the tools, and repeated on real processes. `15a9483` has it too.

**Symptom.** After a failover, `changes` printed lines and yet failed with `no node has served range 0`, if the backlog took longer than `--timeout` and had no entry of some range. So did `backup create`.

**Cause.** Only a range's own progress cleared its failure. An idle range's progress is a proof, which a node sends after the whole backlog.

**Fix.** A range's timeout is suspended from the first entry of its request until that request's first proof or refusal. The protocol is unchanged.
Suspending it after any recent frame was considered and not built: a node sends frames for about a second before it refuses a range, so little of a real outage would count.

**Tests.** `TestIdleRangeDoesNotTimeOutDuringBacklog` failed before the fix. `TestUnservedRangeTimesOutWhileAnotherAdvances` and `TestRequestWithoutEntriesDoesNotExtendTimeout` bound it.

| On real processes | `15a9483` | Fixed |
|---|---|---|
| `changes --timeout 5s`, 140 MB into a slow consumer, 3 runs | Fails | All 70,000 lines |
| `changes`, 200 MB over a slow link, 1 run | Fails at 60 s | All 100,000 lines in 67 s |
| `backup create`, 80 MB over a slow link, 1 run | Fails at 61 s | Status 0 in 71 s |
| Ranges without a majority while others advance, `--timeout` 5 s and 20 s, 1 run | Fails at 6.3 s and 21.3 s | The same |

**Cost.** An unserved range is reported later by the time that its requests spend on backlogs.
