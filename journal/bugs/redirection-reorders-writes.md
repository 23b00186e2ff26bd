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

The next tester found that a client with steady writes is never idle, so it did not leave a stopping node or return to a restarted one. Such a connection now gets one `MOVED` at a time, for a key with no request in progress.
A node without slots sends it at once. The others take turns of 1 s after the map's change, so that no other node's `MOVED` reloads the map meanwhile.
With 200 pairs of writes a second, 100 ms apart, and four restarts in a site of three nodes (one run each):

| | Returns to the node | Reordered pairs | Failed first writes: ioredis, node-redis |
|---|---|---|---|
| Only when idle | 0 of 8 | 2 of 16,961 | 178, 149 |
| In turns | 8 of 8 | 0 of 16,856 | 9, 92 |

That brought the reordering back for three writes of a key (2 of 4,200 keys with node-redis): the first `MOVED` reloaded the map while the second waited behind other keys' writes. A repeat that would wait is now `TRYAGAIN_PIPELINED`.

**Tests.** `TestRepeatedRedirectionDoesNotWaitBehindWrite`, `TestNoRedirectionWaitsBehindWrite`, `TestBusyConnectionIsRedirectedForOneSlotInItsNodesTurn` and `TestRedirectionEndsAtBusyConnection`.

**Cost.** A busy client returns to a node up to 4 s later. Commands for the one redirected slot can be refused until the client has its new map.

**The first `MOVED`** of a connection that is never idle still waited. If another event reloaded the map meanwhile, an unawaited successor overtook that write.
Three designs ran with 200 writes a second and one restart in a site of two nodes (two runs each, one of the last):

| | Clients return to the node | Failed writes: ioredis, node-redis |
|---|---|---|
| Before | Yes | 2, 14 to 15 |
| Refuse writes of moved slots until idle | No: the other slots keep it busy | 736 to 739, 734 to 741 |
| Refuse all writes until idle | Yes | 56 to 62, 53 to 55 |
| Confirm the old map (kept) | Yes | 2, 14 |

Once that reply is next, the node waits up to 150 ms for a further command for a moved slot, which shows that the client has not reloaded its map. Only then does it send `MOVED`, with the same window as at an idle connection.
Otherwise it sends `TRYAGAIN_PIPELINED`, which no library resends. A client that awaits its batch could never confirm, so the first 50 ms of such commands are served.

That delays later replies by up to 150 ms, and can refuse a slot's commands about once a second at a busy client that rarely uses moved slots. A client whose batches all start with a write of an unmoved slot is served without a redirection.
`TestQueuedRedirectionIsRefusedWithoutEvidenceOfOldMap` shows it. node-redis with forced reloads reordered none of 18,000 keys, before or after the fix (one run each).

A client that reloaded an outdated map after its `MOVED`, and stayed busy, had that slot refused indefinitely if it used no other moved slot: each refusal renewed the redirection, and none reloads a map (found by reading).
After 5 s it now gets another confirmed `MOVED` (`TestBusySlotIsRedirectedAgainAfterItsRefusals`). Letting the redirection lapse instead could reorder a long pipeline.

That change left two tests weaker. One replaced the node's timer, so nothing checked that the node starts it in time for a confirmation, or its 150 ms. The tests now receive each timer that the node starts, and fire it themselves.
`TestNoRedirectionWaitsBehindWrite` covered only the first 50 ms, and now covers every age of the load and the map. It fails if an unconfirmed reply is `MOVED`.
