# A restored directory passed for the original

**Found by** a review of the documented limits, and shown on real processes by an independent tester (a model) of the operator's commands.

**Symptom.** A voter that was restored with its runtime directory gave 200 of 200 stale reads while another was down. Without that directory, `recover --if-lossless` lost 200 of 200 freezes.

**Cause.** The content of a copy equals that of the original at an earlier time.

**Fix.** The counter and the new file `log/origin` contain their own inode number, birth time and time of writing. `log/origin` also identifies the newest segment, since `rsync` may replace only that. The first version compared the change time, and a tester showed that a start script's `chown` then blocked a restarted voter. A copied counter proves nothing, and `recover` counts a copied log as lost.

**Tests.** `TestRestoredCounterProvesNothing`, `TestCopiedLogDiffersFromRebootedOneUntilItRecovers`.

**Cost.** One more file, which earlier releases ignore, and one more fsync for each 8 MiB of log. The effect on speed is not measured.

**Not fixed.** A snapshot of a block device or of a running machine keeps inodes and times, as does `cp -a` over the existing files, and a backup by an earlier release has no stamps. Voter B with such a disk, beside a lagging C and a silent A, has the bytes
and gets the messages of a B that crashed at the time of the snapshot. In that execution they are a majority with every write, and must serve or be resumable.

R6 still takes a copied log as unproven, so a restored majority serves old data if no answering node has more. Counting it as lost would block every cluster whose
directories were moved to new disks. The tests of these cases are in `sim/recovery_limits_test.go`.
