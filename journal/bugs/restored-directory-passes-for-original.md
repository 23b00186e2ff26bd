# A restored directory passed for the original

**Found by** a review of the documented limits, and shown on real processes by an independent tester (a model) of the operator's commands.

**Symptom.** A voter that was restored with its runtime directory gave 200 of 200 stale reads while another was down. Without that directory, `recover --if-lossless` lost 200 of 200 freezes.

**Cause.** The content of a copy equals that of the original at an earlier time.

**Fix.** The counter and the new file `log/origin` contain their own inode number, birth time and time of writing. `log/origin` also identifies the newest segment, since `rsync` may replace only that. The first version compared the change time, and a tester showed that a start script's `chown` then blocked a restarted voter. A copied counter proves nothing, and `recover` counts a copied log as lost.

**Tests.** `TestRestoredCounterProvesNothing`, `TestCopiedLogDiffersFromRebootedOneUntilItRecovers`.

**Cost.** One more file, which earlier releases ignore, and one more fsync for each 8 MiB of log. The effect on speed is not measured.

## Three further cases

| Case | Fix | Test |
|---|---|---|
| `cp -a` over the existing files kept the inodes and restored the times | The file `stamp` gets a new inode at each start and within 100 ms of each append, so its earlier content names another one. `chown` does not affect it | `TestRestoreOverTheExistingFilesIsDetected` |
| A backup by an earlier release has no stamps | A file that was born after its last modification is a copy | `TestRestoredBackupOfAnEarlierReleaseIsDetected` |
| A copied majority served old data while the holders with later writes were a silent minority | R6 counts a copied log as lost until every holder has reported | `TestCopiedMajorityWaitsForEveryHolder`, `TestRecoveryOfCopiedVotersWaitsForEveryHolder` |

**Cost.** Up to 20 unsynced file creations a second, in the background. After the directories of most voters are copied to new disks, one absent holder blocks its ranges until it starts or `recover` runs.

## Two gaps in those fixes

**Found by** an independent tester (a model) of recovery.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A voter moved to a new disk, and later rebooted onto the former one. `recover --if-lossless` lost 200 of 200 writes | A copy whose counter matched was intact and took no generation, so nothing superseded the original | The first start in a copy is unproven | `TestCopiedLogRecoversAlthoughItsCounterMatches` |
| A copied majority served old data while the holder with later writes reached only one of its voters | That voter had every report and answered as unproven, but the querier saw only its own reports | Its answer carries the highest report | `TestCopiedMajorityNoticesAHolderThatReachesOnlyOneVoter` |

**Cost.** A voter whose directory was copied without a reboot now recovers as after a reboot. Treating it as a backup too made a move of all voters wait for every holder, although the counter shows that the copy is current.
A directory that is copied after a downgrade keeps its old stamps, and counts as a copy at the next upgrade. Ignoring stamps that are older than the newest segment would miss slow copies of a running node,
so `TestCopyThatAnEarlierReleaseHasRecoveredIsNoCopy` is an expected failure.
A mark in the segments of this release would exclude those, but not a restored backup from after the downgrade, which only the old stamps may reveal. That would trade an outage for lost writes.
The renewal of `log/stamp` also disturbs tools on a running voter: `tar` warned of a changed directory in 13 of 60 runs, and `chown -R` missed the file in 1 of 1,677.
Under writes, `tar` also failed at 15a9483, on a changed segment (5 of 60 runs, against 28 of 88 now).

## Three defects of the stamp files

**Found by** independent testers (models) of recovery, and the last by a measurement of the fix.

| Defect | Fix | Test |
|---|---|---|
| The renewal changed `log/` while `tar` read it | The file is in `log/stamps/`. `tar` then warned of a stamp or a directory in 0 of 150 runs under appends | `TestStampRenewalDoesNotModifyTheLogDirectory` |
| With both files absent, a restore in place passed for intact | That counts as a copy if the counter is stamped and of this boot, since only a reboot loses an unsynced file | `TestRestoreWithoutStampFilesIsDetected` |
| A file was absent or empty for about 0.15% of the time, so a backup could lack it | It is replaced by a rename | `TestStampFilesAreValidDuringTheirReplacement` |

**Tried: a new inode before each acknowledgement.** These are runs of the log alone on a busy machine, with the runtime directory on tmpfs for the three timings.

| Renewal | Undetected restores of a copy made after the last background renewal | `cp -a` of both directories fails under appends | Time of an append |
|---|---|---|---|
| In the background (kept) | 90 of 90 | 0 of 150 | 1 |
| The runtime directory's file in each append | 0 of 90 | 8 of 150 | 1.3 to 1.5 |
| Both files in each append | 0 of 90 | 10 of 150 | 2.5 to 3.5 |

Both forms close the window without a reboot, but make ordinary backups of a running voter fail. They were left out for that reason, and have not run in a cluster.

## A copy from after the last renewal

**Found by** the author of the stamp files, and reproduced on real processes by the author of this fix.

**Symptom.** A voter's directories were copied, 20 keys were frozen, and two voters were killed, all within 100 ms. After `cp -a` over the existing files, the voter and a lagging one served the 20 old values, and the freezes were lost (3 of 3 runs).

**Cause.** The copy had the current stamp files, and the restore kept every inode and modification time.

**Fix.** The counter and `log/origin` have 128 KiB of preallocated blocks beyond their end, and their stamps say so. No copy has those blocks, and the truncation with which `cp` overwrites a file releases them. `chown` keeps them.
A file without them counts as restored only if its change time also differs from its modification time, in case a file system releases them by itself.
The same runs then gave `CLUSTERDOWN`, a refusal of `recover --if-lossless`, and the freezes once the third voter was back (3 of 3). With `chown -R` instead of the restore, the two voters served the freezes (3 of 3).
`cp -rp`, `tar --overwrite` and `rsync` with and without `--inplace` were detected too (one run each, without a reboot).

**Tests.** `TestRestoreOfCopyWithCurrentStampFilesIsDetected`, `TestCrashedLogStaysIntactAfterBackupAndChown`, `TestReleasedPreallocationAloneIsNoRestore`. They ran on ext4 and tmpfs.

**Cost.** 128 KiB in each directory, and one more fsync at the first start. An append does no more work. A current copy that is restored in place now counts as a copy too.
The unreleased b7ed943 does not know the new stamps, and takes an intact voter for a copy after a downgrade. The releases are not affected.

An independent tester (a model) then found two defects. Its scripts, which mount the file systems, pass after the fixes (one run each).

| Defect | Fix | Test |
|---|---|---|
| XFS with `allocsize` or an extent size hint, and tmpfs with huge pages, give a rewritten file over 128 KiB, which hid the restore | The blocks are at an offset of 2 GiB, where `FIEMAP` looks for them. On tmpfs the file must have more than one block | `TestLargeFirstExtentIsNoPreallocation` |
| `xfs_fsr` released the blocks, and after a `chown` intact voters counted as restored | The files have XFS's flag against defragmentation | None: it needs root and XFS |
| Found by a second tester (a model): tmpfs refused that offset under `ulimit -f` | It then gets the blocks at offset 0 | `TestPreallocationOnTmpfsUnderFileSizeLimit` |

| Not built | Why |
|---|---|
| A start after a crash counts as a reboot, always or if a change time is late | A crash of most voters, with or without a start script's `chown`, would block the ranges while one voter is absent |
| A second counter in `/dev/shm` or in shared memory | A reboot or a new container loses it |
| Preallocation in the newest segment, which `rsync --inplace` cannot skip | ext4 releases the blocks after a failed write, so a full disk would look like a restore |

## Tools on a running voter

Under 50 writes a second, `cp -a` missed `stamp.new` in 3 of 3,015 runs (0 of 3,126 at 15a9483). `tar` gave 17 warnings about the stamps or their directories, and 31 about segments (35 at 15a9483).
Every release documents copies only of a stopped node or by an atomic snapshot. The renewal stays: a new inode needs a name that appears or disappears, and only a new inode reveals a restore that truncates no stamped file. [Other forms of the renewal](copy-of-running-voter-fails.md) fail too.

## What no node can tell apart

| Execution | Has the same files and messages as | Which must |
|---|---|---|
| Voter B starts on a snapshot of its disk or machine, beside a lagging C and a silent A | B crashed at the time of the snapshot | Serve, or be resumable by `--if-lossless`. A reboot leaves no proof, so requiring one would refuse every use of that flag |
| An earlier release's backup is copied without its times, to a file system without birth times, or over files that no later release has used | That release's original directory, at an upgrade | The same |
| A copy from the last 100 ms before a crash overwrites the files with their old times, and truncates neither `log/origin` nor a counter of this boot (or the file system has no preallocation) | A crash at the time of the copy, and a `chown` | The same |
| A majority is restored from files, every node of its configuration answers, and none has a later write | The voters were stopped at the time of the backup, and their directories were copied to new hosts | Serve |
| A majority starts on snapshots of its disks, and no reachable node has a later write | That majority lost power at the time of the snapshots | Serve, since a crash of all nodes needs no operator |

The third row could be closed only by a new inode before each acknowledgement. The tests of the first and last are in `sim/recovery_limits_test.go`.

**Tried for the fourth row: the operator declares each move.** A copied log always counted as lost, so a copied majority waited for `recover`. In the simulator, with three voters and 10 seeds for each case:

| Case | Today | With the rule |
|---|---|---|
| Two voters are restored from files, and the third lacks the later writes | 10 stale reads | No stale read. The writes are on no disk, and stay lost |
| The same from snapshots of their disks | 10 stale reads | **10 stale reads** |
| All voters move to new disks, and every node runs | Serves | **Blocked, in 10 of 10** |

The rule saves no write, misses snapshots, and turns a move that loses nothing into an outage. It was not kept.
