# `recover` without `--destroyed` left two sides serving

**Found by** an independent tester (a model) of the operator's commands.

**Symptom.** After `node replace` of a partitioned voter, or after a voter move and one empty disk, `recover --accept-data-loss` exited with status 0 while the other side served: stale reads, and `SET NX` that succeeded twice.

**Cause.** A node that the configuration omitted counted as stopped. A voter with an empty disk counted as knowing the voter set.

**Fix.** Only `--destroyed` makes a silent node count as stopped. The configuration records those IDs, and the flag accepts the ID of a replaced node. If fewer than half of the last known voters answer with a log, every voter must answer, and half of the non-voter sites or all but one.

**Tests.** The scenarios `replaced-voter-keeps-serving`, `emptied-voter-forgets-voter-move` and `emptied-voters-forget-voter-moves`; `TestReplacedNodeIsDeclaredDestroyedByItsID`; `TestDestroyedVoterDoesNotConfirmTheVoterSet`, for a split that a tester found in the first fix. Six older scenarios recovered in states that are now refused, as did the random seeds that abandon an epoch at a voter. They now use disk snapshots in place of empty disks, or name a removed voter.

**Cost.** More refusals. The configuration has a new optional field, which no digest covers, since earlier releases drop it.

## Later voters that no answering node knew

**Symptom.** A cluster grew by two voter sites while its only holder was cut off, and the first voter then lost its disk. `recover` with the first `cluster.toml` resumed the range beside the new voters.

**Fix.** `recover` refuses while a node reports connection attempts of a later member. The membership record lists each configuration until over half of its non-voter sites have replaced it,
and a command is refused if voters that one of those does not name would be a majority. That set of sites intersects the half that `recover` needs. The check precedes a change, so no fault during one delays it.

**Tests.** `TestRecoveryNoticesLaterVotersThatTryToConnect`, `TestVotersDoNotChangeByAMajorityUnknownToTheNonVoterSites`.

**Cost.** With half of the non-voter sites down, the second voter change of three voters, or the third of five, is refused. Earlier releases drop the list, so it protects only changes by upgraded commands and nodes.

**Tried.** Requiring the answer of a sole non-voter site. The scenarios `returning-holder-has-*-epoch` then failed: a cluster must be recoverable without that site.

**No fix exists** if the answering nodes have lost what they knew (restored disks), were removed while cut off, or are the voters of a cluster with at most one non-voter site, and no later voter reaches them.
Their disks, their messages and the old file then equal those of a cluster that never changed, where `recover` must work. `TestRecoveryNeedsAFileOrNodeThatKnowsTheLaterVoters` shows the split.

## Two defects of that fix

**Found by** an independent tester (a model) of recovery.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a sole voter's role moved while the other sites were cut off, `recover` at the emptied former voter split the range | One change replaces a whole voter set of one, and the sites are checked only before it | If a sole voter lacks its log, every node must answer or be destroyed | `TestRecoveryOfASoleVoterNeedsEveryNodeThatMayHaveItsRole` |
| With half of the non-voter sites down, the record grew until no command could write it | Each change added a whole configuration | It keeps only node IDs. At 64 entries, a new change must remove a missing node | `TestRecordStaysBoundedWhileASiteIsDown` |

**Cost.** More refusals. The scenario `resumption-by-nodes-that-all-forgot-raised-period` recovered a sole voter beside a silent site, and now has three voters.

## A sole vote at a node that the same command added

**Symptom.** Both non-voter sites stopped just after the check of a `node add` at the sole voter's site. With the former voter emptied and the new one paused, `recover` resumed all ranges without asking for the new one.

**Cause.** Every answering node had the state of a cluster that never changed.

**Fix.** The switch waits until one node of a non-voter site has the configuration with the new node. `recover` needs every node, and so learns of it. `TestSoleVoteMovesToANewNodeOnlyIfANonVoterKnowsIt` shows the wait.

**Cost.** Such a change waits while every non-voter site is down, and can be aborted. At first it did not wait for an only non-voter site, which left that case open; now it does (`TestSoleVoteWaitsForTheOnlyNonVoterSite`).

## Two silent voters and an empty one of five

`15a9483` resumed such a range, and this release refuses, which is necessary. The three were a majority, and may have replaced a fourth voter behind a partition. The two silent ones then serve with the replacement,
and no answering node can know. `TestRecoveryNeedsBothSilentVotersBesideAnEmptyOne` runs that execution.

## Exactly half of the non-voter sites is not enough

With one of two non-voter sites down, the second replacement of three voters is refused, although `15a9483` accepted it. Waiting does not help: a change already waits for every node that answers.
`TestVoterChangesKnownToOnlyHalfOfTheNonVoterSitesCanSplitARange` applies that replacement, and gets a stale read after a `recover` by the site that missed it and the emptied original voters.
Those have the same state as if the voters had never changed and the other site were down, where `recover` must work. So one of the two commands has to refuse, and only the replacement can first remove or replace the missing node.

## Every silent node must be named

**Symptom.** Three voter roles moved to other sites. The first voters returned to disk snapshots behind a partition, and `recover` with the first file resumed the range: every voter that it knew answered, so it needed no other site.

**Fix.** Unless half of the voters have a log, and half of the non-voter sites or all but one answer, every silent node must be named. `--destroyed` would remove a site that is merely down, and excludes `--if-lossless`,
so `--absent` names a node that stays. That also removes the objection to requiring a sole non-voter site, above.

**Tests.** The scenario `restored-voters-forget-voter-moves`, with the mutation `r8-silent-nodes-not-named`. `TestRecoveryWithTheOriginalFileAfterVoterMoves` makes up to eight random moves, and found no split in 200 seeds.

| Not chosen | Why |
|---|---|
| Naming the silent nodes in every recovery | Among 40 sites some node is usually down, so an automated `--if-lossless` would never run. It would add only the case in which half of the voters and half of the other sites were restored together, where R6 serves the old data without any operator |
| Refusing voter changes with fewer than two non-voter sites, with an override | With one such site, a change of most voters needs that site, and `recover` now does too. With none, replacing nodes and growing from one node are voter changes that have no alternative. Every such operator would pass the override, and no execution would become safe |

**What remains, and why.** Let every node of the file answer with an empty disk or one from before the change, while no later voter reaches it. The command's file and all its messages then equal those of a cluster that never changed and
suffered the same loss of disks. A deterministic command acts alike in both, and must resume the second. Only state outside the nodes separates them, and the current `cluster.toml` is that state. docs/guarantees.md states it as an assumption.
