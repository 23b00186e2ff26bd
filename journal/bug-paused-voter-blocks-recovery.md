# One paused voter kept every range down after a reboot

**Found by.** An independent tester (a model) of storage.

**How it showed.** One of five voters had 5 MiB of disk space. After a reboot of the others, or of all, every range answered `CLUSTERDOWN`.
`recover --if-lossless` then stopped the other voters and failed, and did not say that the ranges now needed another run.

**Cause.** An answer to a recovery query or to a fence follows an append to the Raft log, and every append waited during a pause.

**Fix.** During a pause the log may take a 32nd of the reserve, while 1 MiB is available. A voter with a full disk does not store an adopted log, which could exceed that.
A failed `recover` says if it has stopped voters. The tester's script passed in its three forms (one run each).

**What remains.** By reading, a voter with no space at all, or whose pause began during a larger append and that has not restarted since, still counts as absent (`rebooted-majority-needs-every-voter`).
So does one that has used its share, until it restarts: a second tester (a model) needed one or two reboots of the others with 4,096 ranges and a share of 2 MiB, and five with 512 ranges.
Not built: admitting every append without entries. Blocked recovery rounds would then use the space that a start and garbage collection need.

**Tests.** `TestPausedLogTakesLimitedSmallAppends`, `TestVoterWithFullDiskDefersAdoptedLog`, `TestFailedRunReportsWhetherItHasSentFences`.

**Cost.** A paused node uses up to 4 MiB more of its disk, or 32 MiB with the largest reserve.
