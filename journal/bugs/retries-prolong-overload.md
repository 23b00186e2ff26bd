# The Go client's retries prolonged an overload

**Found by** an independent test of ef148fdb, together with [the nodes' part](multiplexer-taken-for-batch.md).

**Symptom.** After a pause of 3 s, 30 to 50% of a client's writes and freezes failed for as long as its load lasted.

**Cause.** The client repeated every refused write, and its freezes shared the links of those writes.

**Fix.** A [budget for retries](../retry-budget.md), and separate links for the writes of urgent keys.

**Tests.** `TestRetriesFollowTheirBudget`, `TestRetriesOfSlotsTakeTurns`, `TestStalledNodeGetsABoundedNumberOfWritesOfOneSlot` and `TestUrgentWriteWaitsBehindNoOrdinaryWrite`.

**Cost.** A burst of over about 6,000 writes of one slot takes several write latencies to start. After an outage, a large backlog of retries starts at 500 a second and doubles with each write latency.
