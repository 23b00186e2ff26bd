# The client tests took the reply to a PING for that to an INCR

**Found by** CI: `TestClients/tls=true/node-redis/cluster=false` read 71 instead of 72.

**Cause.** To lose the reply to an `INCR`, the test closed the connection at the next received bytes. node-redis sends a `PING` every 300 ms on the same connection.
If one was in progress, its reply closed the connection before the `INCR` had committed, and the reader correctly returned the old value.
With a `PING` sent just before the `INCR`, 3 of 6 runs failed with the same message. With a `pingInterval` of 1 ms, the injected `TRYAGAIN` went to the `PING` too.

**Fix.** The interception delivers replies to `PING`, and the test keeps that extra `PING`.
The Go fixture had the same fault for valkey-go's `PING`. It also had a second connection type that closed after its write, so a background reader could get the reply first.
Neither was seen to fail. One type now serves both uses. redis-py sends no `PING`, and needs no change.
