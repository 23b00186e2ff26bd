# Exports and restores omitted keys that never expired

**Found by** an independent tester (a model) of backups.

**Symptom.** With `PERSIST` 300 ms before the deadline, 28 of 33 exports omitted up to 13 keys.

**Cause.** The leader evaluates a deadline at the present, but stamps the entry with its later visibility time. A cut in between took the old deadline for an expiry.

**Fix.** An entry names the earliest deadline that it renewed. Deleting or only reading an unexpired key counts too; a second tester showed that the cut otherwise has half of that transaction. A cut from that deadline on includes the entry and all before it in its range, so transactions stay whole.
No fixed look-ahead is enough, because an election can delay the entry for any time. So a node proves a time to an export or a backup only once its store has no unsealed deadline up to it.
Backups store a marker record that earlier releases ignore.

The tester's script also expected a restore to keep keys whose TTL was still running at the cut. Those have an absolute deadline that has passed by then, and count as absent by the documented rule.
A copy that counts only deadlines up to the cut found 28 wrong restore times of 33 before the fix, and 0 of 22 after it.

**Tests.** `TestSettledProofFollowsRenewalOfItsDeadlines`, `TestExportIncludesRenewalOfPassedDeadline`, `TestCutIncludesRenewalOfPassedDeadline`, `TestWindowEndsAtSettledTime`.

**Cost.** 6 bytes for each write that reads a key with a deadline. Exports and backups wait for the deletion of unsealed expired keys, such as id-keys: the script made 22 exports where it had made 33. A node searches its expiry index for each such proof; that is not measured.
