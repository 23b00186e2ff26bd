# A step in load made saturated voters hand over their ranges

**Found by** `TestBulkLoadGetsNoOtherWriteRefused`, which passed with its own seed and failed with 4 of the next 5.

**Symptom.** Up to 128 of 1,600 ordinary writes ended as `UNCERTAIN` after the start of a bulk load that saturates every voter.

**Cause.** Each voter saw its own queue before the others had reported theirs, and took itself for the only saturated one. The elections and the resent writes added to the overload.

**Fix.** While another voter reports a utilization above 60%, a saturated voter waits for half a lease period. Failures fell from 7 of 10 seeds to 3 of 12.

**Cost.** In a busy cluster, a voter that really is the only saturated one hands over up to 0.8 s later.

**Still open.** In the other three seeds (5, 7 and 9), one voter stays seconds behind, and 23 to 38 writes fail. The probable cause, not verified, is that the initial bulk rate exceeds what these slow CPUs carry.

**A second bug.** With that fix, `TestExcessWritesFailOnlyTheirOwnPriority` failed, as it had with 3 of 6 seeds before. Pipelined writes filled the origin's window at the slowest leader, and unpipelined ones waited there until
they were refused. These now have half of a window of their own, so an origin can have 1.5 windows in progress. Failures fell from 4 of 6 seeds to 2 of 10. In those two, the origin still refuses some writes to that leader,
after a short wait. That was not traced.
