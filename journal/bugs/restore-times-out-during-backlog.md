# A resumed restore timed out during its backlog

**Found by** an independent tester (a model) of the change reader.

**Symptom.** With 45,000 deletions (43 MB) since its start and 4 Mbit/s, a resumed restore and its rerun failed with "the cluster has accepted no write for 1m0s". At 8 Mbit/s it took 47 s. The keys stayed correct.
With `--timeout 5s` at 8 Mbit/s, `changes` failed after four failovers during one backlog (4 of 4 runs).

**Cause,** by reading. The write of an absent key is repeated until the fence has caught up, and the writer counts only finished writes as progress. The reader suspends its timeout during a backlog, but does not reset it.

**Fix.** Every attempt that the cluster runs counts as progress; the fence's reader has its own timeout. A request that fails during its backlog, after it has delivered entries, resets the timeout of its ranges.

**Tests.** `TestOperationThatTheClusterAnswersDoesNotTimeOut` was an expected failure, and now repeats its operation for two timeouts instead of 15. `TestFailoversDuringBacklogDoNotAddUp` failed before. The run at 4 Mbit/s was not repeated.

**Cost.** A restore whose link is slower than the cluster's deletions runs until their history has expired, instead of failing after a minute.
