# One flipped bit at each voter emptied all of them

**Found by.** An independent tester (a model) of storage.

**How it showed.** A read stopped the first voter, which discarded its store. Its snapshots then met the damage at the other two. 2,476 keys were at no node, although each had two good copies.

**Cause.** One bad record condemned the store, and a start discarded it whenever the configuration had another voter.

**Fix.** The index still has the damaged record's fingerprint, size and version, and a record's bytes do not depend on the node. The store asks the other voters for them on the admin port, verifies all three, and appends the copy.
Both copies must be in one term or have one checksum, since an index can have two contents across a forced recovery. Collection skips damage in garbage. Failing only the range was rejected: here every voter has damage in the same range.
If the repair fails, or a start finds the damage, the store is discarded only if for each range another voter has a copy that reaches the base of this node's Raft log.
That voter does not read its copy first, which would keep a large node from starting for a long time. Instead it can repair its own latent damage from the other nodes' `store.corrupt`, where the record's checksum must match if the range has had a forced recovery. A second tester (a model) showed the need: two voters found their damage in replay, and the third while it sent them its copy.

**Test.** `TestDamagedRecordIsRepaired`, `TestRepairTakesNoOtherWrite`, `TestRepairKeepsConcurrentWrite`, `TestRecordIsRepairedFromRetainedStore`, `TestDamagedRecordIsFetchedFromVoter` and `TestCorruptStoreIsKeptUntilAnotherVoterHasItsWrites` (tag `long`).

**Cost.** The route `POST /store/records`, for nodes only. A read waits for up to 3 s per [fetch](sequential-repairs.md). A voter whose store cannot be [salvaged](damage-at-start-of-every-voter.md) does not start while the others are down.
