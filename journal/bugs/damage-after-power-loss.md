# After a power loss, damage to the synced log passed for a torn write

**Found by.** A seeded test that a model wrote for the lead of an independent tester (a model) of storage. It was not shown on real processes.

**How it showed.** After a power loss and one damaged byte in a recent segment, `Open` succeeded and truncated updates that `Sync` had confirmed. The Raft log may have been compacted beyond them, and no salvage was tried.

**Cause.** `store/synced` was never synced, so a power loss could leave an earlier mark.

**Fix.** `Store.Sync`, after which a voter compacts its Raft log, also syncs the mark. Writeback, collection and checkpoints do not: a start notices a missing segment, and a checkpoint names its own end.

**Test.** `TestSalvageAfterPowerLossKeepsSyncedUpdates`, with and without hints.

**Cost.** One more `fdatasync` at each start and stop, and at each of a voter's syncs of its store, for which no write waits; not measured.
