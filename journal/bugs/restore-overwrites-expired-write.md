# A restore overwrote a later write that had just expired

**Found by** independent testers (models) of backups and of the clients.

**Symptom.** Of 400 keys written with a short TTL after `the restore began`, 29 to 43 ended with the backup's value. `SETIFUNCHANGED` also overwrote an earlier write of its own transaction.

**Cause.** Evaluation resets the version of a key that it changes, including by expiry, and version 0 passes every fence.

**Fix.** `SETIFUNCHANGED` gives such a key the index of its own entry. For an expired key it replies -1 and deletes it, and the restore's fence then decides by the deadline.

**Tests.** `TestSetIfUnchangedSeesChangesOfItsOwnEntry`, `TestRestoreTakesExpiryAsWriteAtItsDeadline`.

**Cost.** A restore sends at least two commands for a key that has expired and is still stored. Not measured.
