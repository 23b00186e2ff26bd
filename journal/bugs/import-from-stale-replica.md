# Import copied old values from a server that had failed over

**Found by** an independent tester (a model) of the assumptions about other software.

**How it showed.** The URL named a former primary, now a replica without its link. 200 of 200 frozen cards were imported as active, with status 0.

**Cause.** Import identified a server by `run_id`, which a change of role keeps, and Valkey serves stale data by default.

**Fix.** Before and after the scan, a replica whose link is not up is refused. The identity includes the server's primary and previous replication ID, so a failover in between fails the import.

**Test:** `TestImportRefusesReplicaWithoutItsPrimary`.

**Cost:** to import from a replica whose primary is gone for good, promote it first.
