# `EXEC` missed a conflict after `keyspace create`

**Symptom.** A client watched an absent key, and a keyspace was created for its prefix. Another client set and deleted the key. The first client's `EXEC` still ran.

**Cause.** The watch had a log index of the key's global range. The new range's log starts again at a low index, so the tombstone looked older than the watch.

**Fix.** A connection remembers the keyspace of its watched keys, and `EXEC` returns nil if that has changed. The proxy and the Go client keep their watches on such a connection.

**Test.** `TestExecReportsConflictIfWatchedKeyHasChangedItsKeyspace`.
