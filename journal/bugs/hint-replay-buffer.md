# Replay of a hint damaged the metadata of ranges

**Found by.** An independent tester (a model) of storage.

**How it showed.** With 1.1 million keys of 2 KB, a rolling restart left every voter unable to start: `load state of range 0: malformed encoding`. After fast writes, the failed start also wrote the damage to a checkpoint.

**Cause.** `decodeUpdate` returned metadata that referred to the reader's buffer, and `applyHint` kept it while a hint of over 256 KiB refilled that buffer. The tests' hints were smaller.

**Fix.** `decodeUpdate` copies the metadata. For a checkpoint that an earlier release has damaged, `Open` reads the last metadata of each invalid range from the log segments, backwards while they are contiguous.
If collection has deleted that segment, the engine keeps the keys and fetches the range from another voter.
If no voter has valid metadata, `recover --if-lossless` begins an epoch from the keys and the Raft log. The roster and the seals exist nowhere else, so the range cannot continue in its epoch; a new one has an empty roster and waits for every sealed deadline.
A copy with a write beyond its applied position is a part of an interrupted snapshot, and is not used.
A second tester (a model) showed that such voters cleared their keys for the snapshot of an outdated one, which lost 200 of 200 writes. They now refuse it (`TestOrphanedCopyIsNotReplacedByOlderOne`).
The damaged bytes could also decode: 576 of 12.9 million windows of 90 bytes of a synthetic hint did. Decoding now rejects trailing bytes, which left 11, and unsorted members of version 1.
The other users of `recordReader` were read for the same mistake, and none has it.

A downgrade would have met the bug at its first start. Hints now have a record kind that `15a9483` ignores, and a start replaces the hints of that release after it has used them.
That release still writes hints of its own, so its later restarts have the bug unless `store/*.hint` is deleted before each.

**Test.** `TestStoreKeepsNoHintThatEarlierReleaseReplays`, `TestHintLargerThanReadBufferKeepsMetadata`, `TestOpenRestoresDamagedMetadataFromLog`, `TestRangeWithInvalidMetadataIsFetchedAgain`, `TestRangeWithInvalidMetadataAtEveryVoterIsResumed`, `TestDecodeMetadataRejectsBytesThatNoReleaseWrites`, `TestRecoverResumesRangesWithoutMetadata` and `TestLargeStoreReplaysItsHints` (tag `long`), and the model test of [the purge](purge-during-collection.md).

**Cost.** One copy per metadata record of a hint, and the first start after a downgrade reads the whole log since the checkpoint; not measured.
