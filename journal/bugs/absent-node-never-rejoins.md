# A node that missed the replacement of all voters never rejoined

**Found by** an independent tester (a model) of membership changes.

**Symptom.** The only non-voter was partitioned while all three voters were replaced. It answered `CLUSTERDOWN` 125 s after the repair.

**Cause.** It refused the new IDs, and knew no remaining member that could send it the configuration.

**Fix.** The refusal in [recover-leaves-two-sides-serving.md](recover-leaves-two-sides-serving.md) prevents the second replacement. With three non-voter sites all replacements are accepted,
and the node learned of them from another non-voter in 2 s.

**What remains** is `node-knows-no-current-peer`: if those are later replaced too, the node must be started with the current `cluster.toml`.

**Tried and undone.** A node that no majority answered fetched a newer configuration of its cluster from the admin port of a replacement with a known name and address. It then rejoined.
But a tester showed that a voter adopted a configuration that `recover` had abandoned, and expelled the voter with the only copy of 200 acknowledged writes.
Requiring a ready peer passed that test, but a majority of the abandoned side can be ready too. The outage of one node is the lesser bug.

**Tests.** The expected failure `TestNodeRejoinsAfterEveryPeerWasReplaced`, and `TestVotersDoNotChangeByAMajorityUnknownToTheNonVoterSites`. `TestFailedVoterIsReplacedAfterTheOutdatedHolder` shows that the refusal leaves a way to repair a failed voter.

**Cost.** That of the refusal: while half of the non-voter sites are down, a further voter change is refused. What remains is not fixed.
