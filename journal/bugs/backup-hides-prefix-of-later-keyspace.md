# A backup hid a prefix at the times before it became a keyspace

**Found by** an independent test of `ef148fdb`. It showed in three ways, all without a fault:

- After `keyspace create`, the next `backup create` recorded the omission for the whole backup. A restore of an earlier time then gave 100 of 200 keys, with status 0.
- A guard refused `--overwrite` into a keyspace that the backup predates, but exempted any run with a checkpoint. After one run with a wrong `--from`, the next deleted all 50 keys of the keyspace.
- Without `--overwrite`, the same restore was refused if the keyspace had any key.

**Cause.** The coverage of a backup did not depend on the time, and the guard stood in for a mode that did not exist.

**Fix.** `restoreScope` derives the coverage from the records. A keyspace is created only while its prefix is empty, so a state with one such key predates it, and has all of them.
A state with none says nothing of the prefix: the restore deletes no such key, and names the omission. In the backup's own cluster, a restore into the later keyspace fills absent keys, skips the others, and always refuses `--overwrite`.

**Rejected.** A time of omission in the manifest. A follower learns of a keyspace up to 2 s late, and a scheduled run hours late, so that time is not known exactly. It would also not repair the existing backups, which this fix does.

**Cost.** The refusal of a backup without a key of the selected keyspace now comes after the backup has been read.

**Tests.** `TestKeyspaceIsOmittedOnlyAtTimesWithoutItsKeys` and `TestBackupFromBeforeKeyspaceFillsItButDeletesNothing`.
