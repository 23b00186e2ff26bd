# `HSCAN` between two pipelined writes failed

**Found by** an independent test of ef148fdb.

**Symptom.** `HSET`, `HSCAN` with a pattern of 28 bytes and `HSET` on a hash of 400 KB, without `MULTI`, got an error about the work of a transaction. In a script the same `HSCAN` exceeded the step limit.

**Cause.** The pattern was charged for every byte of the hash, although only names are matched. Such a read becomes a transaction with an appended write, and the work limit applied before that write.

**Fix.** A match is charged for the names, and only for the part of the pattern that can backtrack. The appended write is exempt from the limit, and matches are never combined into one transaction.

**Test.** `TestFieldScanHasOneReplyOnEveryPath`.

**Cost.** One more pass over the field names.
