# Damage in an overwritten record stopped a node

**Found by.** An independent tester (a model) of storage. The author of the fix found the case of the collector.

**How it showed.** A node exited if a key with a damaged record was overwritten while the node sent a snapshot or computed a digest. If the key was overwritten while the collector waited for its repair, the store counted as corrupt.

**Cause.** A cursor reads the old record, which no voter's index has any longer, and the engine stopped at any error of a cursor. The collector took every failed repair for a lost live record.

**Fix.** The cursor returns `ErrCursorOutdated`. The engine then skips the digest, or leaves a gap in the chunks so that the holder asks again. The collector checks that the record is still live.

**What remains.** An export fails, as it does when its node fails: it has printed a part of the range's old state, and cannot complete it.
No fix has been attempted. Skipping the record is right only if the overwrite is within the cut, and the cursor keeps neither the key nor the version. Otherwise the old value exists only as garbage at other nodes, which have no index of it and may have collected it.

**Test.** `TestOutdatedCursorStopsNoNode`, `TestCollectionSkipsRecordThatIsOverwrittenDuringRepair` and `TestCursorMeetsOverwrittenDamagedRecord`.

**Cost.** The range is sent again, on a new stream.
