# A damaged tombstone stopped a salvaged voter repeatedly

**Found by** an independent tester (a model) of storage, by reading.

**Symptom.** A cursor that read the tombstone failed the store, and did so again after each salvage. With three real voters, one of them down, each of three exports stopped the node (2 of 2 runs). No answer was wrong.

**Cause.** The index has no keys, so a tombstone can be repaired only from another voter, and each voter purges its own independently. A restart resets their age, so the damaged one also outlasts the others.

**Fix.** A voter that has purged the requested tombstone answers with its tombstone floor. The damaged store then purges up to that floor, but not beyond its own applied index or the tombstone, whichever is higher.
A cursor that has the tombstone ends with `ErrCursorOutdated`: a delta without it would keep the deleted key. In the same runs the node kept running, the first export failed, the next two succeeded, and every deleted key stayed absent at all voters (2 of 2).

At first the answering voter also had to be in the same or a later term. But the source of a new epoch is ahead of every other voter until they have its snapshot, so its store failed on the tombstone
(`TestSourceOfEpochPurgesDamagedTombstone`, with two stores in one process). The condition protected no answer, because a purge only raises the floor, and it is gone.
A purge in the middle of a delta, staged or not, restored no key (`TestPurgeOfDamagedTombstoneDuringDeltaRestoresNoKey`).

**Rejected by argument.** Purging whenever no voter supplies the tombstone needs no protocol. But the store cannot tell a tombstone's age, so that could abort a recent `WATCH`, and make a lagging voter clear the only other copy for a whole snapshot.

**Tests.** `TestSalvagedStoreSurvivesDamagedTombstone`, `TestDamagedTombstoneIsPurgedAfterAnotherStore`, `TestPurgeOfDamagedTombstoneEndsAtAppliedIndex` and `TestDamagedRecordIsNotPurgedWithoutProof`.
`TestReplayEqualsMemoryAfterAtomicPurges` interleaves the purge with other work and crashes, and also passed 1,000 further seeds.

**Cost.** The request has one more JSON field. Earlier releases ignore it, so the answering voter must be upgraded. The purge blocks writes to the store for one pass over the range's index; not measured.
An export that meets the tombstone fails (`snapshot-meets-overwritten-damage`), and a node that is behind the new floor gets the whole range.
