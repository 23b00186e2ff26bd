# A voter acknowledged entries before its new copy was durable

**Found by** an independent tester (a model) of storage.

**Symptom.** Two of three voters were paused for disk space in turn, and each discarded its copies. All then lost power, and the third also its disk. Once in 12 rounds, no node had a copy of one range (G1). With a smaller store, all 16 ranges were lost in 4 of 6 runs, and none in 6 with the fix.

**Cause.** A voter may [clear its copy](voter-clears-copy.md) once a majority has committed an entry without it. The first voter took appends as soon as its snapshot was installed, but synced its store only at the next checkpoint, up to 10 s later.

**Fix.** A voter that has replaced a copy starts a sync, and takes no appends until that has ended. A restart needs no such wait, because the store syncs when it opens.

**Test.** `TestVoterAcknowledgesNoEntryUntilItsNewCopyIsDurable`.

**Cost.** By the code, such a voter counts for the majority up to 250 ms and one or two syncs later, and syncs up to four times a second in each shard while it installs snapshots. This was not measured.
