# `bootstrap` created a second cluster

**Found by** independent testers (models) of recovery and of the operator's commands.

**Symptom.** The emptied first node of a grown cluster accepted `bootstrap`, and returned nil for frozen cards. Two concurrent commands gave the nodes two cluster IDs.

**Cause.** The command asked only the nodes of its file, and sent its ID to all voters at once.

**Fix.** A node refuses while an unknown member of its deployment tries to connect. The voter with the lowest ID is bootstrapped first.

**Tests.** `TestEmptiedFirstNodeRefusesBootstrap`, `TestReplacedNodeNoticesItsCluster`, `TestBootstrapThatLosesTheFirstVoterChangesNoOther`.

**Cost.** A node accepts `bootstrap` only 1 s after its start.

## While no other member is reachable

**Fix.** A membership change leaves an empty marker file beside the operator's `cluster.toml` and in each runtime directory. Either makes `bootstrap` refuse.

**Test.** `TestEmptiedFirstNodeRefusesBootstrapWhileOtherMembersAreDown`.

**Cost.** To recreate a changed cluster from its first file, the operator must delete the markers that the error names.

**No fix exists** if the runtime directory is gone too, and the command runs in another directory. The node and the command then have exactly the files and messages of the first `bootstrap`, which must succeed.
The end of that test shows it, as an expected failure.

## Only a later voter had the marker

**Found by** an independent tester (a model) of recovery. The command failed, but all voters had a new cluster ID and served nil.

**Cause.** A node checked for other members only when it was told to bootstrap, after the first voter had done so.

**Fix.** The command first asks every node at `GET /bootstrap/check`. **Test.** `TestMarkerAtTheLastVoterLeavesEveryVoterUnchanged`.
