# A read-only transaction compiled an invalid script for each call

**Found by** an independent test of ef148fdb.

**Symptom.** 300 calls of one 10 KB script with a syntax error occupied the shard's queue of long scripts for 14 s. Other clients' long scripts failed meanwhile.

**Cause.** The cache holds only valid scripts, and only a leader pinned the result of a compilation to its request.

**Fix.** An evaluation keeps the result of each of its compilations, so the limit on a transaction's total source size bounds their time on every path.

**Test.** `TestTransactionCompilesInvalidScriptOnce`.

**Cost.** None.
