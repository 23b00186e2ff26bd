# A leader that regained its ranges refused writes

**Found by** the matrix of scripts/overload, at 63641780.

**Symptom.** Six seconds after a voter's pause of 3 s, 2,000 to 2,700 writes got `TRYAGAIN` at 70% of the capacity, although no node was congested and no leader had a rate limit.

**Cause.** The writes that the leader had admitted before its pause looked like a queue. For 10 s after a queue, the origins' windows follow the leader's delivery rate, and that decayed to zero while it led nothing.
When its ranges returned, each origin could have 64 writes in progress.

**Fix.** A leader that has lost all its ranges forgets the queue, and so starts as a new process does.

**Test.** `TestQueueOfAPausedLeaderDoesNotLimitTheRangesThatReturn`. The cell `writes/port/many` at 6,300 writes a second failed 2,003 writes before, and none after, in one run each.

**Cost.** A leader whose slow uplink caused both the queue and the handover finds that limit again after its return.
