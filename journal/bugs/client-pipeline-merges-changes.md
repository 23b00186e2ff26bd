# The change stream has only the last write of a key in a Go pipeline

**Found by** an independent test of ef148fdb.

**Symptom.** A pipeline of three debits, a freeze and its deletion gave two changes instead of five.

**Cause.** `RunPipeline` sends the commands of a slot as one transaction, and an entry has only the final value of each key.

**State.** Open, and only argued. Ending a batch before a key's second write would take one write latency for each increment of a counter, instead of one for 256. Separate requests in flight
have no order once one is refused or resent, and a session's record has only the last reply. Several values of a key in one entry would share the index by which readers recognize a repeated change.

**Test.** `TestChangeStreamHasEachWriteOfAPipeline` is expected to fail.
