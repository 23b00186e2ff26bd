# A static partial partition caused elections for as long as it lasted

**Found by** an independent tester (a model) of the core.

**Symptom.** With five voters and the links s0-s1, s0-s3 and s2-s4 cut, 16 ranges had 26 to 76 elections in 42 s, in 14 of 14 runs. The slowest write took 1.67 to 1.99 s, and up to 3.26 s on busy CPUs. `15a9483` behaves alike.

**Cause.** s0 reaches a majority, so it reports itself as healthy. But s2 and s4 each see only two supporters of it, join the reports of s1 and s3, and replace it. Two paths then made s0 the leader again:

1. The successor returned the range to its preferred voter one lease period later.
2. s2 and s4 both campaigned. The later one unseated the winner, lost with its shorter log, and asked s0 to campaign. The new test found this cycle after the first was fixed.

**Fix.** A voter remembers the last leader that it reached but rejected. While that node's liveness and health are unchanged and some voter does not answer, `wouldRejectLeader` prevents a transfer to it, unless the leader is impaired or leaving, and ranks it last as a successor. Only the choice of a candidate changes, not a vote or a message format.
The first form left the transfer pending, so a range never became idle while a voter was down. Three random seeds showed that. The final form passes 2,000.

**Tests.** `TestElectionsEndInStaticPartialPartition` failed on 101 of 200 seeds before, on 2 of 1,500 with the first path closed, and on none of 1,500 with both. `TestLosingCandidateDoesNotChooseRejectedLeader` covers the second path.
In one run each, the tester's script counted 75 elections and a slowest write of 1.69 s before, and none and 1.42 s after.

**Cost.** A range can stay away from its preferred voter until every voter answers again, also if the partition has ended and another voter is down. The memory is per voter and not stored, so a few elections can precede the stable leader. Other shapes of partition were not checked for cycles.

The voters now [report whom they reach](stop-in-partial-partition.md), which has replaced that memory.
