# One paused voter kept every range down after a reboot

[Space reports and reserved space](../full-disks.md) have since fixed what this page leaves open, and its expected failure is an ordinary test.

**Found by.** An independent tester (a model) of storage.

**How it showed.** One of five voters had 5 MiB of disk space. After a reboot of the others, or of all, every range answered `CLUSTERDOWN`.
`recover --if-lossless` then stopped the other voters and failed, and did not say that the ranges now needed another run.

**Cause.** An answer to a recovery query or to a fence follows an append to the Raft log, and every append waited during a pause.

**Fix.** During a pause the log may take a 32nd of the reserve, while 1 MiB is available. A voter with a full disk does not store an adopted log, which could exceed that.
A failed `recover` says if it has stopped voters. The tester's script passed in its three forms (one run each).

**What remains** (`paused-voter-blocks-recovery`). A voter with no space at all still counts as absent. So does one whose queued entries exceed its share when the pause begins.
So does one that has used its share, until it restarts: that tester needed one or two reboots of the others with 4,096 ranges and a share of 2 MiB, and five with 512 ranges.
Not built: admitting every append without entries. Blocked recovery rounds would then use the space that a start and garbage collection need.

**Tests.** `TestPausedLogTakesTheEntriesQueuedBeforeItsPause` (expected to fail), `TestPausedLogTakesLimitedSmallAppends`, `TestVoterWithFullDiskDefersAdoptedLog`, `TestFailedRunReportsWhetherItHasSentFences`.

**Cost.** A paused node uses up to 4 MiB more of its disk, or 32 MiB with the largest reserve.
A paused voter now also votes, so it can complete the majority that elects a leader whose entries never commit (`paused-majority-fails-reads`).
With one of three voters down, another paused, and `UNCERTAIN` writes of 200 keys, reads of all 200 failed, against 87 without this fix (one run each).

## A pause that began under write load

**Found by** a second independent tester (a model), in 4 of 11 such pauses.

**Cause.** Only memory limits the queue, to half of the reserve, and the engine learns of a pause up to 250 ms late. The entries that it takes meanwhile use up the share, and the next batch blocks the log.

**Attempt, undone** (cbdad88). Each measurement of the disk sets a limit for the queue, which shrinks to a quarter of the share and is zero in a pause. Appends, proposals and adopted logs obey it.
The batch that begins a pause is charged only for its part below the threshold. Ranges with one or two voters are exempt, since the others are no majority.

Five voters ran with `memory_limit = 512MiB`, one on a tmpfs of 400 MiB. Eight clients wrote values of 2 KB, 30 KB or 1 MB until those, or another file, had paused it.

| Runs without service 25 s after the reboot | 483bcd6 | Attempt |
|---|---|---|
| The other four reboot (alternating runs) | 9 of 12 | 0 of 12 |
| The same with four shards | Not run | 0 of 3 |
| The others reboot, all do, or the paused voter restarts first (before the limit applied within a leader's step) | 5 of 18 | 0 of 18 |

| Not built | Why |
|---|---|
| The answers overtake the entries | It reorders the durable state on which R6 and R8 rely |
| The log takes every entry that fits | Garbage collection would lose the space that it needs to end the pause |
| A voter drops an append that does not fit | It would stall its range without reporting a pause |

**Why it was undone.** A paused leader proposed nothing, but kept its ranges while all voters were somewhat slow. A tester (a model) got `UNCERTAIN` for every write of 21 to 42 of 64 ranges for 20 s, against no failure before.
That takes no reboot, and so is the likelier outage.
