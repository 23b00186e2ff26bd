# A resent renewal found no key after the removal of its session's record

**Found by** an independent test of the [refusal of late renewals](../late-renewals.md), before its release.

**Symptom.** A `PERSIST` started 7 s before its key's deadline, in a session that had been idle for a minute. Its attempt of 30 s later returned 0 instead of an error.

**Cause.** The leader took the version of the session's record for an index from before the call. If it had removed the record meanwhile, that was the version of a tombstone, which was later than the key's.

**Fix.** Without a record, the leader uses the range's tombstone floor, as for a new session.

**Test.** The scenario `record-is-removed-during-resent-renewal`, with one mutation.

**Cost.** Such an attempt is also refused if its key was deleted shortly before the call, as in a new session.
