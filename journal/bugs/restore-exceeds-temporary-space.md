# A restore needed 4 KiB of temporary space for each deleted key

**Found by** an independent test of `ef148fdb`. With 30,000 deletions and 32 MiB in `TMPDIR`, a restore failed half applied, and so did each repetition.

**Cause.** The set of deleted keys spread them over 2^18 buckets of a sparse file, so nearly each of the first keys allocated a block, up to 256 MiB.

**Fix.** The set starts with one bucket, and doubles them at 48 keys a bucket.

**Test.** `TestKeySetFileGrowsWithItsKeys`.
