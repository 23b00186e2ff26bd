# A finished import undid later writes

**Found by** an independent tester (a model) of backup and import.

**Symptom.** After `import` had exited with status 0, a paused node resumed, and about 1,030 of 6,000 later freezes were overwritten.

**Cause.** The writer closed the silent connection and resent elsewhere. The first copies stayed in the node's socket buffer.

**Fix.** Each batch follows a `CLIENT DEADLINE` 20 s ahead. The key's next write, and `Flush`, wait for the deadline of an abandoned attempt. If the cluster cannot
enforce it, the import exits with status 1. A second tester showed that an interrupted import must wait too, so `Close` does (`TestCloseFollowsTheDeadlineOfAnUnansweredWrite`).
After SIGKILL, its writes can arrive for 20 s more.

**Tests.** `TestSuccessorAndFlushFollowTheDeadlineOfAnAbandonedWrite`, `TestAbandonedWriteWithoutDeadlineIsReported`, and `internal/redis/resp/deadline_test.go`.

**Cost.** An import or restore that loses a connection ends up to 20 s later. Throughput is not measured.
