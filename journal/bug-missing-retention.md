# Added and distant nodes kept no change history

**Found by** independent testers (models) of backups and of the tools.

**Symptom.** After `node add`, or a short backup and one lost disk, no time between two backups was restorable, without a warning.

**Cause.** Only a reader's request started the retention, and the end of a short read cancelled the requests to distant nodes.

**Fix.** `backup create` and `changes` wait for those requests, and name the nodes that fail. Nodes adopt the retention of their site and of the other voter sites. The only node of a non-voter site has no such peer; the voters then have the history.

**Tests.** `TestNodeThatMissedABackupAdoptsTheRetention`.

**Cost.** A silent node delays the start of these commands by 5 s. Each node sends up to two admin requests a minute to each of those sites.
