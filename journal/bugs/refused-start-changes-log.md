# A refused start changed the Raft log

**Found by.** An independent tester (a model) of storage.

**How it showed.** A sole voter with a corrupt store left a new `log/*.wal`.

**Cause.** Opening the log rotated it, before the store was opened.

**Fix.** The node loads the log, opens the store, and only then activates the log. Opening the store first would change it before a corrupt log is refused.

**Test.** `TestCorruptStoreOfSoleVoterIsKept`.

**Cost.** None.
