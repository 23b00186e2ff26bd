# ioredis and valkey-go let a write run after its reported timeout

**Found by** an independent tester (a model) of the clients and the proxy. The fix's author (a model) found the cases of an established connection and of valkey-go.

**Symptom.** With the documented settings, `SET card active` at a paused node timed out, and `SET card frozen` was acknowledged elsewhere. After the resume, the card was active.

**Cause.** ioredis's `commandTimeout` and valkey-go's context only end the caller's wait. ioredis keeps the command in its offline queue, and sends it once the connection is ready.
Both also leave a sent command on an open connection, so the resumed node cannot see that it was [abandoned](write-outlives-connection.md).

**Fix.** The documented writers have only timeouts that close the connection, which also empties the library's queue: `connectTimeout` and `socketTimeout` for ioredis, and `ConnWriteTimeout` with a context that never ends for valkey-go.
A first attempt, `enableOfflineQueue: false`, left the open connection, and a cluster client overrides it for its nodes.
go-redis, redis-py and node-redis close the connection at their timeouts, and passed unchanged. The advice to add a timeout of one's own to node-redis now applies only to reads.

**Cost.** Programs must change their settings. A valkey-go write at a paused node fails after about 11 s instead of 5. An ioredis write that opens a connection can wait 5 s for each step of the handshake.

**Test.** `TestFailedWriteDoesNotOverwriteLaterOneAfterPause` in test/clients pauses a real node under all five libraries. With the former settings, both kinds of valkey-go client and the standalone ioredis client fail it.
The ioredis cluster client failed in one of two runs: it needs a TLS handshake with the paused node, and opens one connection at random beforehand.
