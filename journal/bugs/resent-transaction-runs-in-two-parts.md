# A resent transaction ran in two parts

**Found by** an independent test of ef148fdb.

**Symptom.** After one lost reply, `RunTransaction(GETDEL key, SET key new)` on a value of 1 MiB returned `nil`, and the key was absent (9 of 9 rounds). An `EVALSHA` that only the second node knew did the same. Conversely, one declined script made every command of a resent pipeline uncertain.

**Cause.** Each command had its own ID key, and a command could fail without storing it. The resend replayed the others, and ran that one after them.

**Fix.** One of the [deduplication records](../deduplication-records.md) has the outcome of the whole call. Before cluster version 10 the client resends no transaction with a script or a command that returns a value. For programs built with the released client, a leader stores every failure of a transaction that has an automatic ID key.

**Test.** `TestLostReplyIsFollowedOnlyByTheSameDeduplicatedAttempt`, `TestRecordOfLargeReplyStopsResend` and `TestAutomaticIDKeyStoresEveryFailure`.

**Cost.** Before `upgrade finish`, such a transaction is uncertain after a lost reply. A reply of about 1 MiB is not retained, so its resend is uncertain too.
