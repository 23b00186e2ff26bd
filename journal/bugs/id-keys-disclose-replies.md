# Automatic ID keys disclosed replies and deleted values

**Found by** an independent test of ef148fdb.

**Symptom.** A user whose pattern was `{card:*}:freeze*` read a card number from `{card:7}:freeze:leasekv-once:RANDOM`, where another user's script had left its reply. The results of `GETDEL` stayed readable for 30 s, and went into exports and backups.

**Cause.** The client stored each reply in an ordinary key, named after the command's first key.

**Fix.** Hidden [deduplication records](../deduplication-records.md) replace those keys.

**Test.** `TestCallLeavesNoKeyWithItsReply`, `TestRecordIsNotCounted`, and the conformance tests of both stores.

**Cost.** Until `upgrade finish`, and in programs built with the released client, the bug remains. The changelog says so.
