# A node that missed the replacement of all voters never rejoined

**Found by** an independent tester (a model) of membership changes.

**Symptom.** The only non-voter was partitioned while all three voters were replaced. It answered `CLUSTERDOWN` 125 s after the repair.

**Cause.** It refused the new IDs, and knew no remaining member that could send it the configuration.

**Fix.** The refusal in [bug-recover-leaves-two-sides-serving.md](bug-recover-leaves-two-sides-serving.md) prevents the second replacement. With three non-voter sites all replacements are accepted,
and the node learned of them from another non-voter in 2 s.
If every peer has been replaced, a node that no majority answers asks one peer's admin port every 5 s. It adopts a newer configuration of its cluster from a replacement with the same name, whose certificate it already trusts.

That peer must be ready. A tester showed that a voter otherwise adopted a configuration that `recover` had abandoned, and expelled a current voter (`TestNodeFetchesNoConfigurationFromAPeerThatIsNotReady`).

**What remains** is `node-knows-no-current-peer`: the node has an empty disk, and so no cluster ID to compare, or no replacement has a known name and address. Trusting any certificate of the CA would let a removed node supply the configuration.

**Tests.** `TestNodeRejoinsAfterEveryPeerWasReplaced`, the expected failure `TestNodeRejoinsAfterEveryPeerWasReplacedAtAnotherAddress`, and `TestVotersDoNotChangeByAMajorityUnknownToTheNonVoterSites`. `TestFailedVoterIsReplacedAfterTheMissingWitness` shows that the refusal leaves a way to repair a failed voter.
