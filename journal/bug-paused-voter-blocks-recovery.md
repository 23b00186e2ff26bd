# One paused voter kept every range down after a reboot (partly open)

**Found by.** An independent tester (a model) of storage.

**How it showed.** One of five voters had 5 MiB of disk space. After a reboot of the others, or of all, every range answered `CLUSTERDOWN`.
`recover --if-lossless` then stopped the other voters and failed, and did not say that the ranges now needed another run.

**Cause.** An answer to a recovery query or to a fence follows an append to the Raft log, and every append waited during a pause.

**Fix.** During a pause the log may take a 32nd of the reserve, while 1 MiB is available. A voter with a full disk does not store an adopted log, which could exceed that.
A failed `recover` says if it has stopped voters. The tester's script passed in its three forms (one run each).

**What remains** (`paused-voter-blocks-recovery`). A voter with no space at all still counts as absent. So does one whose queued entries exceed its share when the pause begins: a second tester (a model) saw that in 4 of 11 pauses under write load, and a restart did not always help.
The queue can reach half of the reserve, so no share fits it. The answers would have to overtake those entries, which was not attempted.
So does one that has used its share, until it restarts: that tester needed one or two reboots of the others with 4,096 ranges and a share of 2 MiB, and five with 512 ranges.
Not built: admitting every append without entries. Blocked recovery rounds would then use the space that a start and garbage collection need.

**Tests.** `TestPausedLogTakesTheEntriesQueuedBeforeItsPause` (expected to fail), `TestPausedLogTakesLimitedSmallAppends`, `TestVoterWithFullDiskDefersAdoptedLog`, `TestFailedRunReportsWhetherItHasSentFences`.

**Cost.** A paused node uses up to 4 MiB more of its disk, or 32 MiB with the largest reserve.
A paused voter now also votes, so it can complete the majority that elects a leader whose entries never commit (`paused-majority-fails-reads`).
With one of three voters down, another paused, and `UNCERTAIN` writes of 200 keys, reads of all 200 failed, against 87 without this fix (one run each).
