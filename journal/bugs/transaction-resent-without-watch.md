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

**Its asyncio cluster client** did so three times for another tester (a model). Its `aclose()` closes every connection, including the watching one, and `EXEC` then reconnects silently. The client calls it after any command's `MOVED` or, by its source, `CLUSTERDOWN`,
and at the end of `async with client`, which needs no fault. The first and the last lost the freeze with leasekv and with a Valkey cluster alike (one run each, with a control). No reply can prevent the last, and no setting the second.
A standalone asyncio client keeps the freeze through a lost connection, which `TestClients` checks, but not if the program closes it during the transaction. docs/clients.md says so.
