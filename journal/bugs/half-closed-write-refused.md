# A node refused the writes of a half-closed connection behind slow reads

**Found by** an independent tester (a model) of writes and the proxy.

**Symptom.** Without a fault, a `SET` behind 100 `GET`s of 1 MiB got `TRYAGAIN` if the client had closed its side and read the replies a second later.

**Cause.** [The check for abandoned writes](write-outlives-connection.md) ran at the first write, after the node's own backpressure had aged the input.

**Fix.** The node and the proxy share one `AbandonmentDetector`, which checks the age at a read that follows a wait for input. It has no further cost.

**Test.** `TestBackpressureDoesNotExpireTheWriteOfAHalfClosedConnection`.
