# A Go call returned while its first attempt could still run

**Found by** an independent test of ef148fdb.

**Symptom.** The client's node was paused for under a second, and a debit was resent elsewhere and returned `nil`. The application reversed it and deleted its ID key. The node resumed, and debited again (12 of 12 rounds). The expiry of a caller's ID key, or another client's `SCAN` and `DEL`, did the same.

**Cause.** After an accepted resend the router stopped waiting for the abandoned attempts, because the ID key would stop them. An ID key is an ordinary key.

**Fix.** From cluster version 10, [deduplication records](../deduplication-records.md) stop those attempts, also beside a caller's own ID key. Before it, a call that was resent under `ONCE` returns only after the deadline of every attempt.

**Test.** `TestOutcomeOfAWrite/ONCE_is_resent` and `TestRecordCoversFailedCommandsAndIDKeys`. The first used to expect no wait.

**Cost.** Before `upgrade finish`, a resent call takes up to 4 s, or 20 s in bulk mode.
