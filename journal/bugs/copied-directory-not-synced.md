# A power loss emptied the files of voters that had just been moved

**Found by** an independent tester (a model) of the core, as a lead.

**Symptom.** The data directories of three stopped voters were moved to another file system with `mv`. The voters started and acknowledged a write, and the file system was shut down
without a flush, under 3 s after the move. At all three, `identity.json`, `configuration`, `settings` and older segments were empty, and none started (G1).
That happened in 2 of 2 runs on ext4, and no voter was ready after the one run on XFS. With `sync` after the move, 0 of 2 failed.

**Cause.** A start synced only what a killed process can leave unsynced: the ends of the log and the store, and directory entries. `cp` and `mv` sync nothing, so the other files stayed in the page cache until the kernel's writeback.

**Fix.** `datadir.Open` syncs those three files, `log/`, `store/` and the files in both before it reads any. After a failed sync it evicts the file's pages, so that the checksums cover what the disk has.
The same steps then kept every key in 3 of 3 runs. A power loss before the start can still lose an unsynced copy, which no process of leasekv can prevent.

**Tests.** `TestCopiedDirectorySurvivesPowerLossAfterOpen`, `TestCopyWhoseSyncFailsIsRefusedAtEveryOpen`.

**Cost.** One `fdatasync` per file at each start: 0.24 to 0.59 s for 2,000 clean files on a busy machine. The first start after a copy waits for its writeback.
