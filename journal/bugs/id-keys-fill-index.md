# The ID keys of one hot counter filled the index

**Found by** an independent test of ef148fdb.

**Symptom.** Three Go clients incremented one key 5,400 times a second. After 230 s each node stored 930,000 keys, and every write of a new key got `OOM`.

**Cause.** Each call created an ID key, and one range deleted only about 1,550 expired keys a second.

**Fix.** A session's next call overwrites its record, so the number of [deduplication records](../deduplication-records.md) follows the concurrency, and not the rate. The same load ends with 7,581 keys, of which 4,600 are the test's own.

**Test.** `TestSequentialCallsShareOneSession`, and the scenario `removal-keeps-pace-with-many-sessions`.

**Cost.** None.
