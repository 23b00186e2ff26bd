# A voter was ready before it had its lost store durably

**Found by** the simulator's check of usable copies, in 1 of 35,000 new seeds (8,013,096 at `e01d0851`). No run lost a write.

**Symptom.** A voter started with an earlier store beside its present Raft log. It caught up, reported ready and became the leader. A crash 6 s later left its store at index 32 and its log from 49 on, so only one of three voters could rebuild the last write.

**Cause.** The entries before the log's base came through the feed or a snapshot, and waited for the next regular checkpoint. Rule R6 syncs them first only if the log is not intact.
Until then the voter was still a failed disk, but its readiness told operators that another voter could be replaced.

**Fix.** From such a start, the range counts as recovering until the store has the log's base durably, and that sync starts at once. The voter takes appends meanwhile, as before: refusing them [had failed reads](voter-clears-copy.md).

**Tests.** `TestVoterWithStoreBehindItsLogIsUnreadyUntilItHasSynced` failed with an empty store, and the scenario `voter-that-lost-its-store-crashes-once-ready` detects the mutation. The seed passes. It was not run on real processes.

**Cost.** Such a voter is ready one sync later.
