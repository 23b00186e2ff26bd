# Stalls and late timers lowered the write rate

**Found by** overload runs on real processes, and listed as the known issues `late-timers-refuse-writes` and `busy-node-recovers-slowly`.

**Symptom.** Writes were refused at 60 to 85% of the capacity, after a voter's restart or stall.

**Cause.** Late timers counted as a queue unless the machine reported steal. A stall lowered the floor of the limit, and a leader's limits did not follow the ranges that it gained.

**Fix.** [Stalls that the policy amplified](../stall-amplification.md) has the changes and their figures.

**Tests.** `TestLateTimersGetNoWriteRefused`, `TestRefusalsEndSoonAfterAStallOfBusyNodes`, `TestLeaderThatRegainsItsRangesKeepsTheirRate` and `TestLongStallsFailNoRequest`.
