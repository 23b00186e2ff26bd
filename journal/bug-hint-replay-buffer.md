# Replay of a hint damaged the metadata of ranges

**Found by.** An independent tester (a model) of storage.

**How it showed.** With 1.1 million keys of 2 KB, a rolling restart left every voter unable to start: `load state of range 0: malformed encoding`. After fast writes, the failed start also wrote the damage to a checkpoint.

**Cause.** `decodeUpdate` returned metadata that referred to the reader's buffer, and `applyHint` kept it while a hint of over 256 KiB refilled that buffer. The tests' hints were smaller.

**Fix.** `decodeUpdate` copies the metadata. For a checkpoint that an earlier release has damaged, `Open` reads the last metadata of each invalid range from the log segments, backwards while they are contiguous.
If collection has deleted that segment, the engine keeps the keys and fetches the range from another voter. A sole voter then still needs a backup: its roster, seals and lineage exist nowhere else.
The other users of `recordReader` were read for the same mistake, and none has it.

**Test.** `TestHintLargerThanReadBufferKeepsMetadata`, `TestOpenRestoresDamagedMetadataFromLog`, `TestRangeWithInvalidMetadataIsFetchedAgain`, and the model test of [the purge](bug-purge-during-collection.md).

**Cost.** One copy per metadata record of a hint; not measured.
