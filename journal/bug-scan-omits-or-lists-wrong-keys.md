# Scans omitted keys, and listed expired ones

**Found by** independent testers (models) of the clients and of the history.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A cluster scan omitted half of the keys after a restart | The node forgot which slots it had served | A restart counts as a move of every slot | `TestRestartedNodeListsRangesOfEarlierSlotMaps` |
| A cursor could stay valid under another slot map (known, never seen) | Tags are 16-bit hashes | A process gives a colliding scope the next free tag | `TestCursorIsInvalidAfterEveryChangeOfSlotMap` |
| A pipelined `SCAN` or `DBSIZE` missed its connection's writes | It did not wait for them | It waits | `TestPipelinedScanWaitsForEarlierWrites` |
| Both listed a key that a `GET` had found expired | They ignored pending seals and the clock's uncertainty | They wait while the range has a record that another node may have shown as expired | `TestKeyCountOmitsKeyThatReadHasFoundExpired` |

**Cost.** For two minutes after a node's restart, and for older connections until they reload the slot map, that node lists every key of the site to a cluster client, which so gets duplicates.

**Still open.** Tags can collide across a restart, with a probability of 1 in 65,535. And a client shows no version of its slot map: a new connection from a host that has just loaded the current map looks the same whether that
process or another with an old map opened it. Only listing every key at every node would cover both.
