# A step of the wall clocks repeated a write of the Go client

**Found by** an independent test of ef148fdb.

**Symptom.** The reply to `Increment(key, 70)` was lost while the voters' clocks stepped forward by 60 s. The counter was 140 (5 of 5 runs). While the voters had no usable time, every write of a pipeline or transaction failed.

**Cause.** An automatic ID key expired by wall time, and could not be written without it.

**Fix.** The [deduplication records](../deduplication-records.md) have no expiration time. A leader removes them by its elapsed clock.

**Test.** `TestCallTakesEffectOnceWithoutClock`, and the scenario `records-outlast-their-calls-and-are-removed`.

**Cost.** None. Until `upgrade finish`, and in programs built with the released client, the bug remains.
