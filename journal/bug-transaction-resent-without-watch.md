# Libraries resent a refused transaction without its `WATCH`

**Found by** an independent tester (a model) of the clients.

**Symptom.** ioredis and redis-py overwrote a freeze that followed their `WATCH`, after a partition or under overload. Separately, `EXEC` ran after a `WATCH` that `CLIENT CACHING YES` had made fail.

**Cause.** A refused `EXEC` ends the watches, but its error told the client to resend, and libraries resend only `MULTI` to `EXEC`. The refusal for caching did not mark the `WATCH` as failed.

**Fix.** Any refusal inside a transaction with watches becomes `EXECABORT` with the cause. The other refusal marks the `WATCH`.

**Tests.** `TestRefusalOfWatchedTransactionAbortsIt` and `TestExecFailsAfterWatchThatCachingRefused`.

**Cost.** A program that resent after `TRYAGAIN` now gets `EXECABORT`, and must repeat from `WATCH`.
