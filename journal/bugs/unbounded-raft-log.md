# A paused or copying voter kept its whole Raft log in memory

**Found by.** An independent tester (a model) of storage.

**How it showed.** A voter with a `memory_limit` of 128 MiB reached 605 MiB, growing with every write.

**Cause.** It took appends while it could not store them, and the log is compacted only up to the store.

**Fix.** It drops appends once an eighth of its memory waits for the store or for a copy.

**Test.** `TestBlockedStoreBoundsRaftLog`. The tester's paused voter now peaks at 110 MiB.

**Cost.** That of [the rule for copies](voter-clears-copy.md).
