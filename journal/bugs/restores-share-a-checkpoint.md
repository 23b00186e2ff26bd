# The restores of two backups shared a default checkpoint

**Found by** an independent test of `ef148fdb`. Two users with disjoint key patterns had one backup each. The restore of the second continued the interrupted one of the first, and deleted its checkpoint. The real resumption then undid 50 of 50 later freezes.

**Cause.** The default path depended on the cluster, the keyspace and `--match`, but the backup's own patterns and keyspace select keys too.

**Fix.** The checkpoint records them, and a backup with other keys gets a default file of its own. The manifest is read before the start is recorded only if a restore is unfinished. A checkpoint of an earlier release lacks them, and is continued by any backup, as before.

A review then started both restores at once, and again lost 50 of 50 freezes: the file names its keys only once its run has opened the backup. So a run locks the common file's name, and one that finds it locked selects by its keys.

**Tests.** `TestSimultaneousRestoresOfDifferentKeysShareNoCheckpoint` and `TestBackupsOfDifferentKeysHaveTheirOwnCheckpoints`. The second needs the new parameter, so only the script of the find was seen to fail.
