# A restore left out keys that had expired before it began

**Found by** an independent tester (a model) of backups.

**Symptom.** One second after a mass expiry, a restore skipped 66,000 to 78,000 of 100,000 keys, with status 0.

**Cause.** The fence took the background deletion of an expired record for a write after the start.

**Fix.** An entry names the deadline of each key that it deletes as expired, and the change stream passes that on. The fence ignores deadlines up to its start. With a leader or a reader's node of an earlier release, the key is still skipped and listed.

**Tests.** `TestRestoreTakesExpiryAsWriteAtItsDeadline`, `TestExpirationEffects`, `TestSettledProofFollowsRenewalOfItsDeadlines`.

**Cost.** 6 bytes for each expired key in the log. The field follows the known ones, which `15a9483` ignores, so it needs no new cluster version. A mixed cluster with that release, and a downgrade to it, accepted such entries.

## The printed start was later than the fence's

**Symptom.** With 3,000 deadlines 2 ms apart, a restore skipped 228 of the 914 keys that had expired before the time in `the restore began`.

**Cause.** That time comes from a second cursor, so that it follows every write that the restore undoes. Deadlines were compared with the first cursor.

**Fix.** They are compared with the printed time, which a resumed run takes from its checkpoint. The same run then skipped 0 of 816.
Printing the first cursor's time instead would let the restore undo writes that follow the printed time.

The new test also showed that a resumed dry run listed `replace` for a key that had expired since the start and was not yet deleted. It now lists `skip`, as the real run does.

**Test.** `TestOnlyExpiryAfterReportedStartIsWrite`.
