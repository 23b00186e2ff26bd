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

## Without any marker

If the runtime directory is gone too, and the command runs in another directory, the node and the command have exactly the files and messages of the first `bootstrap`. That was taken as a proof that no fix exists. It overlooked the clock.

**Fix.** `init` writes `bootstrap_before`, a day ahead, and the command refuses after it. It also refuses a file with a `deployment_id` and without the key, since the first files of existing clusters are the dangerous ones. The key is in no digest, so a new deadline needs no restart.

**Not chosen.** A permit that a separate command writes into each data directory. It adds a step at every voter, and a provisioning script that repeats `bootstrap` would repeat that too.

**Tried.** Requiring the key in every file. That broke each program that generates its own `cluster.toml`, as two test harnesses do. Such a file has no `deployment_id` either, and now has no deadline unless it states one.

**Cost.** Earlier releases refuse a file that has the key.

**What remains.** Before the deadline, the first `bootstrap` could also run at that very time, with the same files and messages, and must succeed. The end of `TestEmptiedFirstNodeRefusesBootstrapWhileOtherMembersAreDown` shows both the refusals and that assumption.

## Only a later voter had the marker

**Found by** an independent tester (a model) of recovery. The command failed, but all voters had a new cluster ID and served nil.

**Cause.** A node checked for other members only when it was told to bootstrap, after the first voter had done so.

**Fix.** The command first asks every node at `GET /bootstrap/check`. **Test.** `TestMarkerAtTheLastVoterLeavesEveryVoterUnchanged`.
