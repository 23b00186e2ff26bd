# Reads fail while the storage of most voters is paused (open)

**Found by.** An independent tester (a model) of operations.

**How it showed.** Another file left 8 MiB on each disk of three voters and a non-voter, which is `storage_paused`. Deletes got `UNCERTAIN`.
About 10 s later, 73 of 200 reads of other keys got `TRYAGAIN` at two voters, and after more deletes at every node. No node was ready, and 5 of 16 ranges had no lease.
With `15a9483` 43 of 200 reads failed. Without deletes, a restarted voter failed 95 of 200 reads and was not ready, while the other nodes served.
No answer was wrong, and freeing space ended it. With 100 MiB left, which is below the reserve but no pause, every read and delete succeeded, also after the restart. Each case ran once.

**Cause.** A leader appends an entry and announces its intent, but the paused voters take no appends, so the entry is neither committed nor replaced.
After `maxIntentAge`, `checkFeedProgress` takes the old intent for a sign of a stalled feed and discards it. `MinLeasePosition` then denies the lease of the whole range
until the log reaches that entry, although the intent blocked only its own keys.

A restarted node also needs a roster entry for a lease, which cannot be committed either. It stays unready until a majority has space.

**Tried.** With a `maxIntentAge` of one hour, the test's reads succeed, and so did all reads of the real cluster after the deletes, and after the restart without deletes.
That confirms the cause. It is not merged: the age also bounds the intents of a stalled feed, and the change has had no simulator run. No attempt at the design below has failed.

**Design.**

1. Discard by age only if the feed is behind, that is, if `ReleasedIndex` exceeds the last index of the log. Bound the other intents by a budget of the engine, since `maxIntentCount` applies to each range.
2. Let a leader propose nothing while a majority reports a pause. A delete then gets a definite refusal, and its key stays readable.

Check that the simulator still detects the mutation `r7-discarded-intents-not-required`, which needs discarded intents.

**Test.** `TestReadsOfOtherKeysContinueWhileVotersArePaused`, marked `paused-majority-fails-reads`.
