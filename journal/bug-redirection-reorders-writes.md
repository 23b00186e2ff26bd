# `MOVED` reordered two writes of a key

**Found by** an independent tester (a model) of the clients.

**Symptom.** During a rolling restart, ioredis and node-redis left up to 20 of 6,221 cards unfrozen, although the freeze was sent 100 ms after the earlier write and both succeeded.

**Cause.** The first write's `MOVED` waited behind the connection's other writes. Meanwhile the client loaded the new slot map and sent the second write there. Then it resent the first.

**Fix.** A connection that has pipelined a write is redirected for a further slot only while it has no other command in progress. Otherwise the node serves or forwards the command.
A first attempt never redirected such a connection, and node-redis then did not return to a recovered node (`TestClusterClientsFollowTheSlotMap`).

That ended it for node-redis, but ioredis still reordered 11 to 15 cards a run, also with its resends off. Its poll of the slot map moved the second write to another connection, where nothing orders it.
The documented writer therefore reloads the map only after `MOVED` or a lost connection. A copy of the tester's script with those settings found no reordering in 6 runs. That writer needs 6 s to leave a paused node.

The same tester found four faults that are inside libraries: ioredis knows no key of `ONCE`, moves a transaction away from its `WATCH`, and omits a disconnected node from `nodes()`; redis-py reports a lost reply of `EXEC` as a
conflict. docs/clients.md has the safe form of each, and test/clients uses them.

**Test.** `TestNoRedirectionWaitsBehindWrite`.

**Cost.** A pipelining writer that does not poll the slot map (redis-py, node-redis) stays at a substitute node until it sends a sole command, or one of its connections is new or fails.
