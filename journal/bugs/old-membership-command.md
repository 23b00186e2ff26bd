# A membership command of `35cd99b` retried without naming the cause

**Found by** a review of the documented limits.

**Symptom.** Against upgraded nodes, the command repeated an error about another membership without end.

**Cause.** That release sends no digest of the previous record.

**Fix.** The nodes' error says that the command is of an older release. It has status 403, because the old binary retries after any error but a refusal of its credentials.

**Tests.** `TestRecordsOfEarlierReleasesAreSuccessorsOrNameTheCause`, `TestRecordWithoutDigestGetsACredentialError`.

**Cost.** None.
