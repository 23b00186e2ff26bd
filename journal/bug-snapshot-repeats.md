# A long snapshot started again each time it ended

**Found by.** An independent tester (a model) of storage.

**How it showed.** An empty node never became ready when a range took 115 s to copy while keys were deleted.

**Cause.** The source purged tombstones after 50 s, so it could not send the changes since the snapshot.

**Fix.** A cursor that is open for over 16 s suspends the short retention in the whole store, until 50 s after its end. The delta may wait behind another range's snapshot, so a rule per range would not do.
An index that is 90% full, and the retention of an hour, still take precedence.

**Test.** `TestSlowCursorKeepsLaterTombstones`.

**Cost.** Index memory for the tombstones during slow snapshots and exports; not measured.
