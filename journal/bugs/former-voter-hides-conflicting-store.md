# A former voter hides a store of another history (open)

**Found by** the simulator, in one of 15,000 new seeds: 8012112 at a972f091.

**Symptom.** Node 3 was still unready at the convergence check's timeout of 40 s. It had no lease for two ranges, and changed their feed source about every second. No voter reported a blockage.

**Trigger.** The run exceeds the assumptions. Restores of all disks lost the end of a term: range 0 continued from index 51 of that term, while a backup of node 3 had index 53.
Node 3 later ended its voter role at index 98 of the new history. Then it got the store of that backup, and kept its current log.

**Cause.** A holder reports one position, `getHighestCommittedPosition`: the latest of its copy's end, `ConsistentFrom` and `removedAt`. That assumes that all three are of one history, but `removedAt` is stored with the log.

- `checkCopy` sees only `removedAt`, which the voters' history contains. So no voter stops for a conflict, as rule R8 intends.
- `verifyFollower` also sees the copy's end, in the `Follow` record. It finds the conflict, sends nothing, and leaves the rest to an operator whom nothing informs.

The node reads nothing from that store, because `MinLeasePosition` is at least `removedAt`. The check is right: a range must either serve at every node or report a blockage.

**Tried.** A prototype called `stopForConflict` in `startFeed` if `Follow.Committed` conflicts within the voter's epoch. All three voters then stopped, the simulated operator resumed both ranges, and the seed passed. The test below saw the conflict too.
It was not kept, for two reasons:

- It turns one unready node into a stop of the range for all, and no search of many seeds has checked it for false stops.
- It repairs one user of the position. `describeCopy` still gives `removedAt` to `recover` as `Known`, and the operator in that run was not asked to choose between the histories.

**Test.** `TestVotersDetectConflictingStoreOfFormerVoter` (expected to fail). It also requires that the node does not read locally, that writes continue, and that an empty disk repairs the node.

**Cost.** None: the product is unchanged.
