# The loss of a site during its `node drain` stops ranges

**Found by** an independent tester (a model) of the core. It is a remainder of [the faults during voter changes](voter-change-stops-ranges.md).

**Symptom.** One of three voter sites was cut off 1.0 or 1.4 s after its `node drain` began to switch voters. In 5 of 5 runs, 8 to 32 of 64 ranges answered `CLUSTERDOWN` 8 s later, and `recover --if-lossless` refused. Cuts at 1.8 and 2.2 s stopped none. No write was lost. `15a9483` fails too.

**Cause.** `proposeVoterChange` adds the new voter before it removes the old one, so the site has two of four votes in between. With five voter sites it has two of six, and its loss together with another site's has the same effect. `node add` and `node remove` use the same code, but were not run.

**Attempt.** Within a site, remove the old voter first, once the new one runs and every voter works. The simulator crashed nodes after each step of the drain:

| Voter sites | Crashed | Steps with an outage, adding first | Removing first |
|---|---|---|---|
| 3 | The draining site | 8 of 16 | 0 of 15 |
| 3 | One node of another site | 0 of 16 | 8 of 15 |
| 4 | The draining site | 0 of 15 | 0 of 15 |
| 5 | The draining site | 0 of 14 | 0 of 14 |
| 5 | The draining site and another | 7 of 14 | 0 of 14 |

It was not kept: it leaves two voters, so a single node at either of two sites stops the range, where now both nodes of one site must fail. With five sites it would leave four voters, which two other sites stop.
A change of one voter at a time has no third order among the same sites.

**Fix.** Joint consensus, for a swap within a site. A temporary voter at another site was not built, because a cluster of three sites has none.

For two sets of odd size that differ in one voter, the joint quorums are the majorities of their union, and its halves without either swapped voter. Code that still counts a plain majority
is therefore safe, and only needs more voters. The exceptions ask whether the *other* voters could be a quorum: R6's lost logs and log quorum, and `recover`. With four voters that does not hold,
and a site with two of five votes needs no fix. The order of the voter list marks a joint set, so the log, the snapshots and the messages need no new field.

etcd's Raft leaves a joint set only towards the new one, so an abort finishes the swap and then reverses it. Leaving it and at once applying two single changes was rejected: Raft may commit entries in between.

**Result.** All five rows above have no step with an outage.

**Tests.** `TestSiteFailsAtEachStepOfNodeDrain`, `TestTwoSitesFailAtEachStepOfNodeDrain`, `TestNodeDrainToleratesOtherSiteFailures`, `TestJointVoterSeeds`, `TestJointQuorumsAreTheMajoritiesOfBothSets`,
and the mutation `r7-shared-vote-counts-twice`.

**A false alarm.** One further seed of `TestJointVoterSeeds` reported too few copies. Its range had shrunk to one voter, which was then swapped, and cleared its log once its removal was visible. Slow disks kept every store
behind that removal, so the check still expected the entry at the old voter. The new voter had it in its durable log. The check now accepts a sole voter's successor,
once that has also logged the removal. Without that condition it accepted any copy at a node that only the configuration had made the voter.
