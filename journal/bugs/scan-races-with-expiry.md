# `SCAN` and `DBSIZE` raced with expiry

**Found by** independent testers (models), as leads from the code. Their runs never met the races; a test that steps one node's time and disk does each time.

| Symptom | Cause | Fix |
|---|---|---|
| Both omitted a key that existed throughout | They applied the current time to a store that was only as new as an earlier barrier, and lacked an overwrite between the key's seal and its deadline | Deadlines after the barrier do not count. For one that may be on either side, they wait for a second barrier |
| `SCAN` listed a key that a `GET` had found expired | The key was deleted between the listing and the check of its deadline | It omits a listed key that no longer exists |
| `DBSIZE` counted such keys | They were deleted between the count of all keys and that of the expired ones | It counts the expired ones before and after, until both agree |

**Tests.** `TestKeyScanReadKeepsKeyThatIsOverwrittenAfterItsBarrier`, `TestKeyScanReadOmitsExpiredKeyThatIsDeletedMeanwhile`.

**Cost.** In a range whose keys are expiring, up to two more searches of the expiry index and a wait for the store. Not measured.
