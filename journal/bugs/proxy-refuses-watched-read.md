# The proxy aborted every watched transaction without a write

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** `WATCH`, `MULTI`, `GET`, `EXEC` got `EXECABORT`, with no fault.

**Cause.** A node runs a watched transaction as a write. The proxy took it for a read and sent no deadline, so the connection's previous one applied, which had passed.

**Fix.** The proxy treats every watched transaction as a write.

**Test.** `TestWatchedReadTransactionHasADeadline`.

**Cost.** After a lost connection, such a transaction gets `UNCERTAIN`.
