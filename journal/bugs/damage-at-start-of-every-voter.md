# Damage at the start of every voter left no usable copy

**Found by.** An independent tester (a model) of storage.

**How it showed.** With a damaged `store/index` or recent log segment at each voter, all refused to start, although every value was intact at two of them.

**Cause.** The checkpoint and the log after it were the only description of which records are live. A damaged value can be fetched from another voter only while the index names it.

**Options.**

- Rebuilding the index from the segments is not exact. Collection deletes metadata and purged tombstones, and may keep the values that those had deleted, so a deleted key could return.
- Condemning only the damaged range fails if every voter has damage in one range, and a damaged block of the log does not say which ranges it held.
- Merging the voters' remains by version would silently lose a write whose record is damaged everywhere.

**Fix.** The store keeps that description twice: `index.copy`, and a summary of each replayed segment, which follows every sync. `Salvage` uses them to build the exact index, and damaged values are then repaired as usual.
A voter salvages its store if fewer than two other voters have its writes, and otherwise fetches the data again as before, which is faster after wide damage.
That also answers the lead that the one other copy may be unreadable: the voter no longer gives up its store for it.
The first version still did so after a failed repair. A second tester (a model) showed that after a forced recovery the last voter then cannot repair from `store.corrupt`.
The same tester found that a salvage deleted the summaries of all but the last damaged segment (`TestSalvageOfTwoSegmentsIsRepeatable`),
that the limit of 256 repairs made a salvaged node exit 25 times a minute (`TestSalvagedStoreHasNoRepairLimit`), and that with `synced` damaged too, a start took durable log for a torn write (`TestDamagedSyncMarkDiscardsNoDurableLog`). All three are fixed.
Writing both files reads the originals, so damage to them is replaced by a new checkpoint while the index in memory is intact. The writer of hints used to fail the store for such damage.

**What remains.** A voter still needs another one if both copies are damaged, if a segment is missing or truncated, or if it stopped between the start of a checkpoint and the end of its copy and the checkpoint is damaged. If that holds for every voter, only a backup helps.

**Test.** `TestSalvageRestoresIndex`, `TestSalvagedStoreOpensAfterCheckpoint`, `TestBackgroundWorkReplacesDamagedFiles` and `TestEveryVoterFindsDamageAtItsStart` (tag `long`).

**Cost.** Each checkpoint is written twice, in the space that was reserved for the next one. The log is read once more, from the page cache, and a summary takes 43 bytes per write until the next checkpoint.
