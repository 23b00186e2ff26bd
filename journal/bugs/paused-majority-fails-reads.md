# Reads fail while the storage of most voters is paused

[Space reports and reserved space](../full-disks.md) have since fixed what this page leaves open, and its expected failure is an ordinary test.

**Found by.** An independent tester (a model) of operations.

**How it showed.** Another file left 8 MiB on each disk of three voters and a non-voter, which is `storage_paused`. Deletes got `UNCERTAIN`.
About 10 s later, 73 of 200 reads of other keys got `TRYAGAIN` at two voters, and after more deletes at every node. No node was ready, and 5 of 16 ranges had no lease.
With `15a9483` 43 of 200 reads failed. Without deletes, a restarted voter failed 95 of 200 reads and was not ready, while the other nodes served.
No answer was wrong, and freeing space ended it. With 100 MiB left, which is below the reserve but no pause, every read and delete succeeded, also after the restart. Each case ran once.

**Cause.** A leader appends an entry and announces its intent, but the paused voters take no appends, so the entry is neither committed nor replaced.
After `maxIntentAge`, `checkFeedProgress` took the old intent for a sign of a stalled feed and discarded it. `MinLeasePosition` then denied the lease of the whole range
until the log reached that entry, although the intent blocked only its own keys.

A restarted node also needs a roster entry for a lease, which cannot be committed either. It stays unready until a majority has space.

**Fix.** A holder whose log has every released entry keeps its intents at any age. `maxIntentCount` and the leader's commit window still bound them.
On real processes with 20 uncertain deletes, 0 of 800 reads of other keys failed and every node stayed ready, against 105 of 800 and one ready node of four.
After a voter's restart 0 failed, against 430. Each case ran once.

**What remains** (`paused-majority-fails-reads`). No entry commits without a majority of disks, so deletes fail and a restarted node stays unready.
Reads of an uncertain write's own keys get `TRYAGAIN` until it is resolved. Not built: a leader that proposes nothing while a majority reports a pause.
Voters report only that they are near one, and a write that is in flight when the pause begins would still block its keys.

**Tests.** `TestReadsOfOtherKeysContinueWhileVotersArePaused`, whose read of the deleted key is expected to fail, and `TestStalledFeedDiscardsOldIntents`.

**Cost.** The memory of those intents while the pause lasts.
