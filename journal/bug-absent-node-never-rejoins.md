# A node that missed the replacement of all voters never rejoined

**Found by** an independent tester (a model) of membership changes.

**Symptom.** The only non-voter was partitioned while all three voters were replaced. It answered `CLUSTERDOWN` 125 s after the repair.

**Cause.** It refused the new IDs, and knew no remaining member that could send it the configuration.

**Fix.** The refusal in [bug-recover-leaves-two-sides-serving.md](bug-recover-leaves-two-sides-serving.md) prevents the second replacement. With three non-voter sites all replacements are accepted,
and the node learned of them from another non-voter in 2 s. If those are later replaced too, it must be started with the current `cluster.toml`.

**Tests.** `TestVotersDoNotChangeByAMajorityUnknownToTheNonVoterSites`. `TestFailedVoterIsReplacedAfterTheMissingWitness` shows that the refusal leaves a way to repair a failed voter.
