# A full cluster could not end its shortage

**Found by.** An independent tester (a model) of storage.

**How it showed.** Debits under `ONCE` at a full index paused every node, after which deletes failed. A paused node stayed paused after every key was deleted. `node add`, `config set` and `user remove` got `OOM`.

**Cause.** Id-keys and growth of up to 256 bytes were exempt from `OOM` without a bound, and the membership record was not exempt. A paused store applies the log in order, so deletes wait behind writes that do not fit.

**Fix.** Voters report when they are near a pause, and the exemptions end once over a third are. The membership record is always accepted.
Every 10 s a paused node compares its bytes, or its key count if the index is full, with those of a voter that has a lease. If the voter has under 90%, the node clears its outdated ranges ahead of their queued updates, and fetches them again.
A voter does so only for a range in which a majority has committed an entry without it. Clearing on a timer would copy a store that is still too large again and again.

**Test.** `TestGrowthIsRefusedWhileHoldersAreExhausted`, `TestNearPauseFlagPrecedesPause` and `TestDiscardedCopySkipsQueuedUpdates`.

**Cost.** `ONCE` gets `OOM` from an index ratio of 1.25, where it would have paused the cluster at 1.5. The exhaustion report has a flag, which a leader of an earlier release shows as an unknown resource. The route `GET /store/sizes` is new.
