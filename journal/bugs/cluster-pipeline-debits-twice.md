# A redis-py cluster pipeline debited twice after a crash

**Found by** an independent tester (a model) of the clients.

**Symptom.** With the documented settings, 10 to 19 of 20 pipelined `INCRBY` commands were applied twice when their node was killed.

**Cause.** redis-py's cluster pipeline runs each command again after a connection error, whatever its `retry`. test/clients dropped the reply only of a single command.

**Fix.** The documented settings limit `ClusterPipeline.ERRORS_ALLOW_RETRY` to `MovedError`. For ioredis's `WATCH` they name a connection that does not reconnect.

The server cannot make a library's default resends safe. In one execution a library sends `INCRBY key 70`, loses the reply in a crash, and resends it to another node. In another the reply arrives just before the crash, and the
application debits a second purchase of 70 there. The surviving nodes receive the same bytes, and must apply the command in the second execution only. `ONCE` exists to tell them apart.
Likewise `MULTI` on a new connection looks the same whether or not the previous connection had a `WATCH`.
No handshake shows a library's retry settings, so a server could only refuse every write outside `ONCE`, also from clients with the documented settings. Closing a connection differently does not help, because a crashed node closes nothing.

**Tests.** `TestClients` in test/clients now drops the reply of a pipeline of each of the five libraries, and closes ioredis's watching connection.

A copy of the tester's script with the new setting passes. With the old settings the debit repeated, until [such libraries were refused](../request-identity.md).

**Cost.** redis-py applications need one more line of settings.
