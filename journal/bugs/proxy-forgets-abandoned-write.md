# A write through the proxy overtook an abandoned write of its pipeline

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** With one node paused, a connection sent `SET key first`, `SET key unfrozen` and later `SET key frozen`. The last got `OK`, and the key ended unfrozen.

**Cause.** The proxy keeps one uncertain call for each slot. Since [deadlines](uncertain-write-overtaken.md), abandoned writes are answered at different times. The answer to the first replaced
the record of the second, and its delivery opened the slot.

**Fix.** Only a later call replaces the record. Replies are in order, so its delivery follows every earlier deadline.

**Test.** `TestAnswerToAnEarlierWriteLetsNoWriteOvertakeAnAbandonedOne`.

**Cost.** Such a write gets `TRYAGAIN`.
