# A resumed restore times out during its backlog (open)

**Found by** an independent tester (a model) of the change reader.

**Symptom.** With 45,000 deletions (43 MB) since its start and 4 Mbit/s, a resumed restore and its rerun failed with "the cluster has accepted no write for 1m0s". At 8 Mbit/s it took 47 s. The keys stayed correct.
With `--timeout 5s` at 8 Mbit/s, `changes` failed after four failovers during one backlog (4 of 4 runs).

**Cause,** by reading. The write of an absent key is repeated until the fence has caught up, and the writer counts only finished writes as progress. The reader suspends its timeout during a backlog, but does not reset it.

**State.** `backlog-counts-toward-timeout`, with no attempt. `TestOperationThatTheClusterAnswersDoesNotTimeOut` is expected to fail.
