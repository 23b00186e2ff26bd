# One flipped bit in a node's configuration or settings spread to the cluster

**Found by.** An independent tester (a model) of storage.

**How it showed.** A raised timestamp in a non-voter's old `configuration` stopped every range. In `settings` it undid a change everywhere.

**Cause.** Neither file had a checksum, and nodes adopt the higher timestamp.

**Fix.** The unused instance ID in the files' owner is now a hash of the content, and a mismatch prevents the start. A start adds it to the files of earlier releases.

**Test.** `TestEveryDamagedByteOfContentIsDetected`.

**Cost.** None in the format: earlier releases ignore the field.
