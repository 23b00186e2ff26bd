# Scans omitted keys, and listed expired ones

**Found by** independent testers (models) of the clients and of the history.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A cluster scan omitted half of the keys after a restart | The node forgot which slots it had served | A restart counts as a move of every slot | `TestRestartedNodeListsEveryKeyForMapOfAnyAge` |
| A cursor could stay valid under another slot map (known, never seen) | Tags are 16-bit hashes | A process gives a colliding scope the next free tag | `TestCursorIsInvalidAfterEveryChangeOfSlotMap` |
| A scan on a new connection omitted keys after another process of its host had loaded a newer map | The node judged by the host's last map | It judges by the host's first map and its oldest open connection | `TestClusterScanAfterOtherProcessOfHostHasLoadedSlotMap` |
| Tags could still collide across a restart | The node forgot them | The file `cursor-tags` has the tags that clients have received | `TestCursorIsInvalidAfterSlotsMoveDuringRestart` |
| A pipelined `SCAN` or `DBSIZE` missed its connection's writes | It did not wait for them | It waits | `TestPipelinedScanWaitsForEarlierWrites` |
| That wait failed the later commands of a pipeline with 12 `DBSIZE`, at a node and through the proxy | It counted toward their timeout | After a successful call they count as unread | `TestWaitOfScanDoesNotCountTowardLaterCommands`, `TestWaitsOfSuccessfulKeyspaceCommandsDoNotAddUp` |
| Both listed a key that a `GET` had found expired | They ignored pending seals and the clock's uncertainty | They wait while the range has a record that another node may have shown as expired | `TestKeyCountOmitsKeyThatReadHasFoundExpired` |

**Cost.** Duplicates. A node lists every slot that has left it since the client's host first got a map there. While that host keeps a connection from the first two minutes after the node's restart,
and loads no later map on it, the node lists every key of the site. A connection that has itself loaded the map is judged by that alone. The first page of a cluster scan visits every connection of the node.

**Outside the promise,** until [a later fix](scan-with-old-map-omits-keys.md) removed these estimates. A client that has had no connection since before a move can miss keys if the node that gave it its map has since restarted or left. It sends the same bytes as a new client,
so only listing every key at every node for ever would cover it. A 16-bit tag cannot tell all maps apart either: one in 65,535 still collides after thousands of maps, or if `cursor-tags` is lost or
the node crashes before it has written that file.
