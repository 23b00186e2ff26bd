# Added and distant nodes kept no change history

**Found by** independent testers (models) of backups and of the tools.

**Symptom.** After `node add`, or a short backup and one lost disk, no time between two backups was restorable, without a warning.

**Cause.** Only a reader's request started the retention, and the end of a short read cancelled the requests to distant nodes. Also, the history from before a move stayed at a node that no reader asked, and that would not send it without a lease.

**Fix.** `backup create` and `changes` wait for those requests, and name the nodes that fail. Nodes adopt the retention of their site and of the other voter sites, and keep records in memory until the first answer: without that, an added node still missed its first entries. The only node of a non-voter site has no such peer; the voters then have the history.
A reader that finds a gap at every holder asks the other nodes of its site, if a holder with a lease is in the cursor's epoch. Without that condition, a tester got writes that a recovery had discarded.

**Tests.** `TestNodeThatMissedABackupAdoptsTheRetention`, `TestRecordsFromBeforeTheDecisionToRetainReachTheArchive`, `TestReaderAsksFormerHolderOfItsSite`, `TestFormerHolderSendsItsHistoryAndThenRefuses`.

**Cost.** A silent node delays the start of these commands by 5 s. Each node sends up to two admin requests a minute to each of those sites.
