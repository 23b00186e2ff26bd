# Libraries resent a refused transaction without its `WATCH`

**Found by** an independent tester (a model) of the clients.

**Symptom.** ioredis and redis-py overwrote a freeze that followed their `WATCH`, after a partition or under overload. Separately, `EXEC` ran after a `WATCH` that `CLIENT CACHING YES` had made fail.

**Cause.** A refused `EXEC` ends the watches, but its error told the client to resend, and libraries resend only `MULTI` to `EXEC`. The refusal for caching did not mark the `WATCH` as failed.

**Fix.** Any refusal inside a transaction with watches becomes `EXECABORT` with the cause. The other refusal marks the `WATCH`.

**Tests.** `TestRefusalOfWatchedTransactionAbortsIt` and `TestExecFailsAfterWatchThatCachingRefused`.

**Cost.** A program that resent after `TRYAGAIN` now gets `EXECABORT`, and must repeat from `WATCH`.

**redis-py's cluster client** also drops `WATCH` without any refusal, as a later tester (a model) showed in a rolling restart. It looks up the slot's node for each command, and takes a new connection if that has changed.
The new node receives `MULTI` to `EXEC`, the same bytes as a transaction that never had a `WATCH`, any time after the move, so no node can refuse it.
A transaction on `get_redis_connection(node)` lost the freeze too (3 of 3), because the library had closed that connection. A separate standalone client kept it (3 of 3), so docs/clients.md names that, and `TestClients` closes its watching connection.
