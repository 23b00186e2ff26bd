# Import resumed from a replica whose data had been replaced

**Found by** an independent test of `ef148fdb`. After a full synchronization, the keys of the first run kept their old values, and the status was 0.

**Cause.** The checkpoint compared the source's count of changes, which a full synchronization does not raise.

**Fix.** For a replica it also compares the received replication bytes minus the offset. The offset alone would refuse every resumption, because the primary's `PING` advances it. A replica without that counter, before Redis 7, cannot be resumed.

**Test.** `TestFullSynchronizationChangesTheDataVersionOfAReplica`.
