# A scan with an old slot map omitted keys

**Found by** an independent test of `ef148fdb`. It had been documented as an assumption.

**Symptom.** redis-py loaded its map while one of two nodes was down, and disconnected. The other node restarted. 140 s later, a complete scan returned 498 of 1,000 keys. The same happened if that node started with an empty disk.

**Cause.** A node estimated the age of a client's map from the connections of its host, and listed only the slots that had moved since. An emptied node took itself for a node of a new cluster.

**Fix.** The estimates are deleted. A node lists every slot that any earlier map could expect of it, and the whole site if it does not know all of those maps. Both cases now return 1,000 keys.
[The design](../slot-map-assumptions.md#a-scan-with-an-old-map) has the options.

**Tests.** `TestRestartedNodeListsEveryKeyForMapOfAnyAge`, `TestNodeListsFormerRangesWhateverTheConnectionShows` and `TestEmptiedNodeListsEveryKeyForClusterClient`.
`TestEachKeyIsListedAndCountedOnce` scans with each documented library after a rolling restart.

**Cost.** Duplicates no longer end. After a rolling restart, a cluster client gets each key twice, and after an upgrade or reboots, once from every node. Standalone scans and `DBSIZE` are unchanged.
