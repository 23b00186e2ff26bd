# The expired keys of one range filled the index

**Found by** an independent test of ef148fdb.

**Symptom.** Without a fault, the Go client incremented one counter 5,400 times a second, each time with an ID key. After 230 s the nodes stored 930,000 keys, and every new key got `OOM`.

**Cause.** A range had the deletions of one scan in flight, at most 1,024 keys for each write latency. Their tombstones then stayed for up to two minutes.

**Fix.** Deletions overlap, their rate follows that of creation, and tombstones are purged before they fill the index ([design](../deletion-rate.md)).

**Tests.** `TestDeletionKeepsPaceWithCreationInOneRange`, `TestLastingOverloadDelaysDeletionsInsteadOfStoppingThem`, `TestLateScanMayDeleteWhatWasCreatedMeanwhile` and `TestRecentTombstonesDoNotFillTheIndex`.

**Cost.** If the deletions of about 20 s would fill the index, `EXEC` can return nil for a watched key that has stayed absent.
