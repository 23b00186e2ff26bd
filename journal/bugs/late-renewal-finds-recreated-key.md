# A delayed renewal extended another client's lock

**Found by** an independent tester (a model) of [the refusal of late renewals](renewal-waits-in-client.md).

**Symptom.** A Go client took a lock for 6 s, and its `PEXPIRE` waited through a partition of 7 s. Another client took the expired lock. The call then replied 1.

| Cause | State |
|---|---|
| After an uncertain attempt, the client resent a refused renewal until the leader had forgotten the expiry | Fixed: that refusal always ends the attempts (`TestLateRenewalIsNotResentAfterAnUncertainAttempt`) |
| A pipeline trusted a `PTTL` that had waited through the outage, and showed the new key | Fixed: reads that end after 5 s prove nothing (`TestLateBatchReportsAgeOfPipelineOnlyForExpiringKey`) |
| A new leader, or any after 5 to 10 s, does not know of the expiry. It suspects one only if the key is absent | Open (`TestLateRenewalIsRefusedAfterItsKeyIsCreatedAgain`) |

**Designs for the last,** none of them built:

- Refuse if the key has any write since the start of the call. A new session dates that start only by the tombstone floor, so most increments would fail after the pause of a node that also leads.
  Limiting that to keys with an expiration time still fails daily counters.
- Every voter remembers the expirations in its committed entries for the 60 s of a call. That is exact, and would also end the refusals of keys that were only deleted. It costs memory for each expired key, and a restarted voter still lacks them.
- A record carries the index of its key's creation. That is exact too, but changes the stored format.

**Cost.** A call whose earlier attempt takes effect after such a refusal ends as uncertain, where a further resend might have got its reply.
