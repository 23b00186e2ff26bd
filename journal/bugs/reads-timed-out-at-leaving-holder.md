# Reads timed out at a node that gave up their range

**Found by** an independent test of `ef148fdb`.

**Symptom.** `keyspace set` removed a site from a forwarding keyspace, without a fault. At 2,500 reads a second, 28 to 64 reads of idle keys at that site got `TRYAGAIN` after 3.8 s, in 7 of 7 removals.

**Cause.** A holder without a lease forwards 24 reads a tick, and the others wait for the voters' confirmation. The node then discarded its copy, so none came, and nothing routed those reads again.

**Fix.** `startConfirmedReads` routes the waiting reads again whenever the range has no copy, whatever discarded it. A holder that is leaving expects no new lease, so the limit does not apply to it.

**Test.** `TestWaitingReadsAreForwardedWhenCopyIsDiscarded` and `TestLeavingHolderForwardsEveryReadWithoutLease`.

**Cost.** A leaving holder forwards all its reads a little earlier.
