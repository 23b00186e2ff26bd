# A slow export filled a voter's disk

**Found by** an independent tester (a model) of backups.

**Symptom.** An export that was read at 100 KB/s brought a correctly sized voter to `storage_paused`.

**Cause.** Open snapshots keep store files, and only five minutes without progress ended them.

**Fix.** A node ends a snapshot response once the free space has fallen by a quarter and below the reserve.

**Tests.** `TestBlockedSnapshotResponseEndsWhenDiskFallsBelowReserve`.

**Cost.** That export fails.
