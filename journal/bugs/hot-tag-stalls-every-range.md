# Increments of one hash tag stalled every range

**Found by** an independent test of ef148fdb.

**Symptom.** Without a fault, 32,000 concurrent increments of one hash tag made reads of idle keys in other ranges fail at every site, and the write rate fell to zero for up to 17 s.
After an outage of 3 s, a counter with 5,400 increments a second saturated each leader in turn.

**Cause.** The leader searched all entries in flight for each conditional write, twice. After an election, each holder copied all its intents for each one of the old term. Nothing bounded either.

**Fix.** An index of the leader's log, intents in runs, a packed log in chunks, summaries for reads, and a bound on uncommitted entries ([design](../range-backlog.md)).

**Tests.** `TestEvaluationDoesNotSearchTheEntriesInFlight`, `TestIntentsOfTwoTermsCostNoCopyOfTheBacklog`, `TestPackingDoesNotCopyTheLog`, `TestReadVisitsFewWritesOfABacklog` and `TestWritesWaitWhileTheRangeHasTooManyUncommittedEntries`.

**Cost.** A map insertion and removal for each key that is written in a range with conditional writes, and 8 bytes for each entry and intent. One range commits at most 24,576 writes in a round trip.
