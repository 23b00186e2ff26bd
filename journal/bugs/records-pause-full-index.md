# Deduplication records paused the voters at a full index

**Found by** an independent test of the [deduplication records](../deduplication-records.md), before their release.

**Symptom.** Three voters with a `memory_limit` of 128 MiB had full indexes. After 400,000 increments of existing keys, each from a new session, all were `storage_paused`. Every write then got `OOM`, even `DEL`, and that outlasted the retention of the records.

**Cause.** A record never counted as growth. A paused store cannot apply the entry that removes the records either.

**Fix.** Once over a third of the voters are close to that pause for lack of index memory, a new record counts as a key, as an `id-key` of `ONCE` does. A call that deletes a key, or overwrites its session's record, still runs.
The refusal has its own text, and the Go client then sends the call without a record. The same load now stops at 195,000 records, and the voters keep serving.

**Test.** `TestGrowthIsRefusedWhileHoldersAreExhausted` and `TestRefusalChangesDeduplicationOnlyBeforeAnAttemptMayHaveRun`.

**Cost.** In that state such a call takes a second write latency and is not resent. A user with `require_once` gets `OOM`.
