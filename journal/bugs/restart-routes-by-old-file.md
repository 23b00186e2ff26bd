# A restarted node or proxy sent regional keys to other sites

**Found by** an independent test of `ef148fdb`.

**Symptom.** A node with an empty disk forwarded a keyspace's commands to the global voters, and one that had missed `keyspace set` to a removed voter. A proxy sent about 3,000 commands to a fallback site outside the keyspace in the 0.45 s after its first login.

**Cause.** Both routed by the file of their start. A peer that had never answered counted as live, and the proxy asked for routes only at its next probe. A neighbor with the current configuration, but without a copy, also passed such a read on.

**Fix.** Neither sends keys to another site without a [confirmed configuration](../confirmed-configuration.md). A node checks the keys again whenever it sends a command, and the proxy asks for the routes as a part of the first login.

**Tests.** The simulator's scenarios in `keyspace_confirmation_test.go`, with the mutations `keyspace-unconfirmed-node-forwards`, `keyspace-neighbor-trusts-forward` and `keyspace-forward-ignores-rank`. `TestRequestLeavesHomeSiteOnlyWithConfirmedRoutes`, `TestConfirmationOfRoutes`, `TestFirstLoginFetchesKeyspaces` and `TestQueuedTransactionFollowsNewKeyspace`.

**Cost.** After a start, a node's first commands for other sites wait one round trip to the voters and up to one tick. A regional forward to a voter without a lease stream takes one more round trip. A client uses no fallback site after 2 s without a confirmed answer from any node.
