# A sole voter took a damaged end of its Raft log for a torn write

**Found by.** An independent tester (a model) of storage.

**How it showed.** After a power loss and one zeroed block, 8 to 47 of 200 frozen cards were active. A missing last segment had the same effect.

**Cause.** After a reboot nothing recorded how far the log had been durable.

**Fix.** A sole voter syncs the batch number to `log/synced` after the frame, and before it acknowledges. A log that ends earlier prevents the start. With one sync for both, the last frame would stay ambiguous.
A node counts as a sole voter by the base of its log, so after the removal of the other voters the mark begins with the next compaction.

**Test.** `TestSoleVoterDetectsLostEndAfterPowerLoss` and `TestSoleVoterDiscardsTornFrame`.

**Cost.** A second fdatasync per batch at a sole voter; not measured. Earlier releases ignore the file.
