# A stop in a partial partition transfers ranges to a half-connected voter

**Found by** an independent tester (a model) of the [fix for repeated elections](partial-partition-repeats-elections.md). **Partly fixed**; the rest is the known issue `stop-in-partial-partition`.

**Symptom.** With five voters and the links s0-s1, s0-s3 and s2-s4 cut, s2 got SIGTERM and transferred 3 of its 4 ranges to s0, although s1 and s3 were eligible. s0 has no majority without s2. In four of the tester's runs, the slowest write took 2.39 to 3.85 s, and one run had two `UNCERTAIN` replies.

**Cause.** An impaired or leaving leader ignored `wouldRejectLeader`, and chose by health and rank alone.

**Fix.** The rejected voter is the target only if no other is eligible.

**Test.** `TestLeavingLeaderRanksRejectedLeaderLast` failed before. In three runs of the tester's script afterwards, on busy CPUs, the slowest write took 1.71, 1.73 and 2.15 s, and none failed. The last still exceeds the promised time. So did two of the tester's five runs, with 2.21 and 2.84 s.

**Cost.** An eligible voter of worse health now precedes the rejected one, which can add a transfer.

**Still open.** In each of those runs, 2 of the 4 ranges still went to s0. A voter remembers a rejection per range, and s0 had not led those ranges during the partition. `TestLeavingLeaderChoosesVoterThatKeepsMajority` shows a transfer without an earlier rejection. Remembering the rejection per peer might cover the tester's case, but not a voter that has led no range. It was not built, for lack of time to test it.
