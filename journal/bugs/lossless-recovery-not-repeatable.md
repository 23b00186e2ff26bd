# An interrupted `recover --if-lossless` could not be repeated

**Found by** an independent tester (a model) of recovery.

**Symptom.** After one acceptor had restarted during the command, the next run refused, with every disk intact.

**Cause.** A voter that could not join the epoch directly deleted its log and counted as lost. The generation that the epoch gave to an acceptor also seemed to prove that it had run on another disk.

**Fix.** A voter whose disk shows that it has acknowledged nothing in the epoch counts as unproven, with an empty log. An acceptor whose disk has the fence is not superseded by that generation.

**Tests.** The scenario `lossless-recovery-is-repeated-after-restart-of-acceptor`.

**Cost.** None measured.

**Not fixed.** A node of `5fa2a26` reports no ancestry, so its abandoned epoch looks like lost writes and stops the range (`TestHolderOfWireVersion6WithAnAbandonedEpochStopsNoRange`). The report has only a position, whose term has the epoch's number and no ballot.
Voters that were rolled back within their own epoch get the same report from a holder of their lost writes, and must stop. So no voter can tell the two apart, and the released node cannot be changed.
