# A voter with paused storage reported ready

**Found by** an independent tester (a model) of storage, as a lead.

**Symptom.** The rolling restart's check passed, although stopping one more of three voters would have stopped writes.

**Cause.** A paused voter takes no appends but keeps its leases, and readiness depended only on those and on a leader.

**Fix.** It is not ready while a majority of the voters of one of its ranges is not paused. Failing the check at every paused node would take a full cluster, which still answers reads, out of its load balancers.
The procedure also says to check for disk problems at voters.

**Cost.** A load balancer sends such a voter no clients.

**Test.** `TestPausedVoterIsNotReadyWhileTheOthersAcceptWrites`.
