# A stop in a partial partition transfers ranges to a half-connected voter

**Found by** an independent tester (a model) of the [fix for repeated elections](partial-partition-repeats-elections.md).

**Symptom.** With five voters and the links s0-s1, s0-s3 and s2-s4 cut, s2 got SIGTERM and transferred 3 of its 4 ranges to s0, although s1 and s3 were eligible. s0 has no majority without s2. In four of the tester's runs, the slowest write took 2.39 to 3.85 s, and one run had two `UNCERTAIN` replies.

**Cause.** An impaired or leaving leader ignored `wouldRejectLeader`, and chose by health and rank alone.

**First fix.** The rejected voter was the target only if no other was eligible. The slowest write then still took up to 2.84 s, and 2 of the 4 ranges went to s0: a voter remembered a rejection per range, and s0 had not led those.

**Fix.** Each voter tells the others which voters do not answer it (`SilentVoters`). `hasUnstableMajority` ranks a voter as impaired if its majority needs one that is stopping, or needs the present leader while it misses a voter that the leader reaches.
That replaces the memory of rejections. It also covers a case of the same kind: a leader whose own majority needs the stopping voter now hands over first.

At first the list had every timeout. On starved voters it then changed constantly, and its bytes shifted the seeds of an overload test. It now omits silences of under half a lease period.

**Tests.** `TestLeavingLeaderChoosesVoterThatKeepsMajority` and `TestLeaderHandsOverBeforeNeededVoterStops` failed before. `TestStopInRandomPartialPartition` cuts random links of two voters, and stops one of them.
Over 500 seeds, its slowest write took 1,687 ms before, and 879 ms after. No seed had an election from 12 to 20 s after the cut, before or after.
On real processes with the links above and 16 ranges, the slowest write of the stop took 2.20, 2.34 and 1.61 s before, and 1.32, 1.28 and 1.27 s after.

**Cost.** While a voter is silent, each renewal between voters is about five bytes longer. A voter of wire version 9 sends no list, so until it is upgraded, a partial partition can make the others return ranges to it repeatedly.
An independent tester (a model) measured that with one such voter: 152 and 228 elections in 40 s, against 62 with none. No request failed, and the slowest write took 1.7 s in each run. That is [fixed since](elections-repeat-during-upgrade.md).
