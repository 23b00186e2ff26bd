# `recover` without `--destroyed` left two sides serving

**Found by** an independent tester (a model) of the operator's commands.

**Symptom.** After `node replace` of a partitioned voter, or after a voter move and one empty disk, `recover --accept-data-loss` exited with status 0 while the other side served: stale reads, and `SET NX` that succeeded twice.

**Cause.** A node that the configuration omitted counted as stopped. A voter with an empty disk counted as knowing the voter set.

**Fix.** Only `--destroyed` makes a silent node count as stopped. The configuration records those IDs, and the flag accepts the ID of a replaced node. If fewer than half of the last known voters answer with a log, every voter must answer, and half of the non-voter sites or all but one.

**Tests.** The scenarios `replaced-voter-keeps-serving`, `emptied-voter-forgets-voter-move` and `emptied-voters-forget-voter-moves`; `TestReplacedNodeIsDeclaredDestroyedByItsID`; `TestDestroyedVoterDoesNotConfirmTheVoterSet`, for a split that a tester found in the first fix. Six older scenarios recovered in states that are now refused, as did the random seeds that abandon an epoch at a voter. They now use disk snapshots in place of empty disks, or name a removed voter.

**Cost.** More refusals. The configuration has a new optional field, which no digest covers, since earlier releases drop it.

**Not fixed.** Take a cluster that grows by two voter sites while its only holder is cut off, after which the first voter loses its disk. Both old nodes then have the state of a cluster that never grew, where `recover` must work. `TestRecoveryNoticesVotersThatNoAnsweringNodeKnows` shows the split. The same holds if the later voters are among a silent minority of the sites. To require every site would close that part, but one dead edge node would then block the recovery.
