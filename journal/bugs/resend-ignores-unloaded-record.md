# A resend ran again beside values of over 16 MiB

**Found by** an independent test of the [deduplication records](../deduplication-records.md), before their release.

**Symptom.** A call incremented a counter and read the lengths of 17 keys. Their visible values exceeded 16 MiB, and a `DEL` in the log had shrunk them. Each of three resends then incremented the counter again.

**Cause.** A leader stops loading a request's keys at 16 MiB, and uses a placeholder that is so large that the request fails. The record is loaded last, and the size check omitted it, so the placeholder counted as a record with sequence 0.

**Fix.** The leader always loads the record, and consults it before the size check. The evaluation also refuses a placeholder.

**Test.** `TestResendNeverRunsBesideValuesThatExceedTheLimit`.

**Cost.** Such a load reads up to 1 MiB more.
