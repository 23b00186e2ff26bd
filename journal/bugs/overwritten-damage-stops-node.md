# Damage in an overwritten record stopped a node

**Found by.** An independent tester (a model) of storage. The author of the fix found the case of the collector.

**How it showed.** A node exited if a key with a damaged record was overwritten while the node sent a snapshot or computed a digest. If the key was overwritten while the collector waited for its repair, the store counted as corrupt.

**Cause.** A cursor reads the old record, which no voter's index has any longer, and the engine stopped at any error of a cursor. The collector took every failed repair for a lost live record.

**Fix.** The cursor returns `ErrCursorOutdated`. The engine then skips the digest, or leaves a gap in the chunks so that the holder asks again. The collector checks that the record is still live.

**What remains.** An export fails, as it does when its node fails: it has printed a part of the range's old state, and cannot complete it.
The same holds for a [damaged tombstone that is purged](damaged-tombstone-stops-salvaged-voter.md), although an export prints none: a cursor does not know its reader, and a snapshot must not skip it. No fix of that case was attempted.
Skipping the record is right only if the overwrite is within the cut, and the cursor keeps neither the key nor the version. Otherwise the old value exists only as garbage at other nodes, which have no index of it and may have collected it.

**Attempt.** In a prototype with two stores in one process, the cursor kept its index entries (40 bytes per key instead of 8), and the other store scanned its segments for the old version.
The cursor completed while the value was garbage there, and failed as before once garbage collection had run. A scan of 2 GB in the page cache took 0.30 to 0.44 s (three runs), so the 3 s of a fetch cover 20 GB at best.
It was not kept. After collection no store has the value of the cut, and the lines that are already printed forbid a later cut, so failing with `the export is incomplete` is the only right result.

**Test.** `TestOutdatedCursorStopsNoNode`, `TestCollectionSkipsRecordThatIsOverwrittenDuringRepair` and `TestCursorMeetsOverwrittenDamagedRecord`.

**Cost.** The range is sent again, on a new stream.
