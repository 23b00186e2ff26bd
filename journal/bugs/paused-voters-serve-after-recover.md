# Paused voters served after `recover --destroyed`

**Found by** an independent test of `ef148fdb`.

**Symptom.** The command named paused voters, and succeeded without a warning. In a cluster of 7 sites, and in a keyspace of 3 sites of a larger cluster, they then gave stale reads and acknowledged writes that were lost.

**Cause.** The command refused only where the site lease applied, and took the named voters as stopped everywhere else.

**Fix.** It [refuses](../site-lease-withdrawal.md) without `--assume-powered-off` whenever the nodes that do not answer may be a majority of any voter set, before it changes the membership and again after the fences.

**Tests.** `TestRecoveryWithoutDestroyedVoters` and `TestRecoveryWithoutDestroyedVotersOfAKeyspace` require the refusal, an unchanged membership, and success with the flag. Also the scenarios `destroyed-voters-*`, and the mutations `r12-*`.

**Cost.** The disaster command needs one more flag. With a false `--assume-powered-off`, the old voters now serve in a large cluster too.
