# A bulk write waited 14 s for its answer during an outage

**Found by** a model that compared the promises with the code.

**Symptom.** A node that was cut off answered the writes of a bulk pipeline, and the commands behind them, after 13.8 s.

**Cause.** Each bulk write got its extra 10 s at the start, and `UNCERTAIN` must wait for the deadline.

**Fix.** The extra time is added only when the write is resent after 1.9 s or times out, and only if the node reaches a majority or sees an overload.

**Test.** `TestBulkWriteAtAnIsolatedNodeIsAnsweredInTime`.

**Cost.** After a partition of 4 to 14 s, the bulk writes that were in progress end as `UNCERTAIN` instead of succeeding.

**Not fixed.** With a reachable majority the wait remains (`TestExtraTimeoutOutlastsLostProposals`). After 4 s the only true answer is `UNCERTAIN`, which `redis-cli --pipe` cannot resend.
[That was tried](../client-isolation.md): 627 of 250,000 writes were missing.

**This is now the contract** of the explicit bulk mode that came with [one deadline for each write](../write-deadline.md).
