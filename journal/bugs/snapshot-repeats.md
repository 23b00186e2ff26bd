# A long snapshot started again each time it ended

**Found by.** An independent tester (a model) of storage.

**How it showed.** An empty node never became ready when a range took 115 s to copy while keys were deleted.

**Cause.** The source purged tombstones after 50 s, so it could not send the changes since the snapshot.

**Fix.** A cursor that is open for over 16 s suspends the short retention in the whole store, until 50 s after its end. The delta may wait behind another range's snapshot, so a rule per range would not do.
That left snapshots of over an hour, and sources whose index is 90% full. There only the cursor's own range keeps its tombstones, while slow cursors continue and for at most three times that cursor's age, so the other ranges still free memory.

**What remains.** A full index takes precedence, because it refuses new keys until deletes have freed memory. A snapshot of one range that takes over 50 s can then still repeat.

**Test.** `TestSlowCursorKeepsLaterTombstones` and `TestRetentionOfRangeCoversItsSlowSnapshot`.

**Cost.** Index memory for the tombstones during slow snapshots and exports; not measured. If they fill the index, new keys can get `OOM` for up to two minutes.
