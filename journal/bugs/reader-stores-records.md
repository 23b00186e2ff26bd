# A read-only user stored deduplication records

**Found by** an independent test of the [deduplication records](../deduplication-records.md), before their release.

**Symptom.** With `WATCH` before `CLIENT CALL` and `GET`, a user with the role `read-only` stored 500 KB at every site with each transaction.

**Cause.** A transaction got a record unless it could be read locally. A watch rules that out, but needs no permission to write.

**Fix.** Only a transaction with a write command gets a record.

**Test.** `TestWatchedReadStoresNoRecord`.

**Cost.** None.
