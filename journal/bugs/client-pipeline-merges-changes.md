# The change stream had only the last write of a key in a Go pipeline

**Found by** an independent test of ef148fdb.

**Symptom.** A pipeline of three debits, a freeze and its deletion gave two changes instead of five.

**Cause.** `RunPipeline` sent the commands of a slot as one transaction, and an entry had only the final value of each key.

**Fix.** The entry of a `CLIENT CALL ... PIPELINE` also has the values that a later command replaced. Only the change stream decodes them. Readers recognize a repeated change by its key and index,
so the leader puts an empty entry before it for each repetition, and the replaced values get those indexes. If only the empty entries commit, nothing has happened, so the call still has one outcome.
Where a call can have no record (before cluster version 10, or with a full index), the client ends a batch before a key's second write.

| Rejected by reading | Why |
|---|---|
| Always end a batch before a key's second write | One write latency for each increment of a counter, instead of one for 256 |
| Separate requests in flight | They have no order once one is refused or resent, and a session's record has only the last reply |
| Several entries with writes for one request | Raft can commit a prefix, so a refusal would no longer mean that nothing happened |
| Several values of a key under one index | A reader that follows the released manual would drop the final value as a repetition |

**Tests.** `TestChangeStreamHasEachWriteOfAPipeline` failed before. `TestPipelineRecordsReplacedWrites`, `TestPipelineWithoutRecordRepeatsNoKeyInATransaction`, and the scenario `pipeline-streams-each-write-through-failover` with two mutations are new.

**Cost.** Each replaced value goes to every site, uncompressed. They count toward the 16 MiB of a request, so the client divides a batch that rewrites a large hash. Plain writes of a repeated key now have a record.
Bulk mode still keeps only the last value.
