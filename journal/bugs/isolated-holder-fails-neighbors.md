# A node that had lost its WAN path made its neighbors refuse commands

**Found by** three independent testers (models), of the core, of recorded histories and of access control, at 15a9483.

**How it showed.** One node lost only its paths to other sites. A ready neighbor answered `CLUSTERDOWN` for a third of the keys, for as long as the fault lasted.

**Cause.** A node without a copy forwarded to the first live holder of its site, although that reported itself isolated, and took a refusal from its own site as final.
The fault suite partitions whole sites, so it could not see this.

**Fix.** `chooseHolderInSite` skips an isolated holder, for the other copy or a voter. A read that a holder refuses for lack of a majority or of a copy is routed again,
which covers the time until the holder reports its state. A node that is isolated itself does neither, so a partitioned site refuses as quickly as before.
A tester of this fix found that later writes still followed one in progress to the holder, for 3 s. They now wait, and that write is abandoned as at a failed node.
That tester also found that the slot map kept a sole isolated holder, so cluster clients still failed. Its slots now move to a healthy node.
A refused write is not routed again, because a successor may have passed it; the guarantees allow that failure for a write that was forwarded to the faulty node.

**Tests:** the assignment table in `slotmap`, and the simulator's scenarios `sole-holder-loses-wan`, `holder-loses-wan-during-write` and `first-of-two-holders-loses-wan`.

**Cost:** with one copy, the holder's reads cross the WAN during the fault. No format changes.
