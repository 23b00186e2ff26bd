# A key in `unscheduled_keys` was read stale under a wrong clock

**Found by** an independent tester (a model) of the core.

**Symptom.** 17 of 25 reads at a slow node missed a write that had followed the seal of its key.

**Cause.** Such a write waits for the deadline. That wait was a schedule, which reads skip by their own clocks.

**Fix.** For unscheduled keys the entry's stamp carries the wait. Reads never skip a stamp.

**Tests.** The scenario `write-of-sealed-unscheduled-key`.

**Cost.** Reads of that key wait with the write, until the deadline, which is at most 1 s ahead.
