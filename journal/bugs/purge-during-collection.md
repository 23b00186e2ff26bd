# A purge during garbage collection made an intact store corrupt

**Found by.** An independent tester (a model) of storage.

**How it showed.** After deletes and a clean restart: `the segment *-00015.*, with 9218 live bytes, is missing`. Once all three voters discarded their stores. If the slot had been reused, a snapshot gave another site overwritten values.

**Cause.** A purge is one record in the log, but many steps in memory. Between two steps, collection logged the move of a tombstone that the purge then removed. Replay applied the purge first, so the move revived the tombstone, in a segment that had been deleted since.

**Fix.** In replay, a move does not create a tombstone that the floor covers. That also repairs the logs of earlier releases, which a lock around collection would not.
Their checkpoints may already have such entries, so `Open` drops the tombstones up to the floor after a checkpoint without the new revision number. Every read also compares the record's kind and range with the index.

**Test.** `TestCollectionDuringPurge`, `TestOpenDropsStaleTombstonesOfEarlierRelease` and `TestCursorRefusesValueAtLocationOfTombstone`.
`TestReplayEqualsMemoryAfterInterleavedWork` runs other steps wherever background work can pause, with updates that exceed the real sizes of a page, a batch of moves and the read buffer. Its long form finds this bug, and the [hint's](hint-replay-buffer.md).

**Cost.** Eight bytes in the checkpoint's end record, which earlier releases ignore, and a scan of the index at each start before the first new checkpoint; not measured.
