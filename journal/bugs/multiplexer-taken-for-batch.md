# After a stall, a Go client's writes failed for as long as its load lasted

**Found by** an independent test of ef148fdb.

**Symptom.** After a pause of 3 s at another site, 30 to 50% of one Go client's 8,000 writes a second failed, freezes included, while the cluster had spare CPU time.

**Cause.** After a stall, each of the client's links had many unanswered requests, so the node took it for a batch sender, lowered its priority and stopped reading it. The socket filled,
so the node inferred that all its input was old, and refused it. The client's resends arrived as the next batch. This entry covers the node's part.

**Fix.** A connection that states deadlines is never a batch sender, and the age of its input counts from the arrival at the node or proxy. Its deadline covers any wait in the client.

With the client of ef148fdb at 6,000 writes a second, 4,395 of 119,558 writes still failed 20 to 40 s after the pause before the fix, and none after it (one run each).
At 8,000 a second, the shared machine was too slow: writes failed before the pause in five of six runs. In the sixth, with the fix and the old client, 69% failed after it, while a second client's latency had doubled.

**Tests.** `TestConnectionThatStatesDeadlinesIsNoBatchSender` and `TestArrivalTimeOfASocketThatIsAlwaysFull`.

**Cost.** A large pipeline through the Go client or the proxy competes as ordinary writes, unless it uses bulk mode, and gets refusals instead of backpressure.
