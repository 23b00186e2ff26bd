# Renewals that reach the leader late

**Problem.** A leader protects only the renewals that it has. One that waits at the client's node could find its key expired although it had arrived in time:
[in a batch](bugs/renewals-in-batch-find-keys-expired.md), [behind a stalled load](bugs/renewal-waits-for-stalled-disk.md), or in its connection. Each earlier fix had shortened one such wait.

| Option | Result |
|---|---|
| Count the write's arrival from the socket | Unsafe. Rule R10 needs an upper bound of the arrival, to evaluate a write as of then, and the socket gives a lower one |
| The origin refuses a renewal that has waited too long | It needs the record, which a stalled disk withholds. Without it, every `INCR` that waits would be refused |
| The leader refuses every timely renewal whose key has expired | Built. It failed three scenarios and three tests that require a reply after a delay in transit, as [an earlier attempt](bugs/seal-overtakes-renewal.md) had: the failure of a leader must fail no write of another node |
| The same, only if the write has waited at its node | Chosen. Those tests pass unchanged |

The write carries its wait, and the leader compares the lower bound of the arrival with the deadline. An error in that bound can only cause a refusal.
For a key that is already deleted, the leader remembers its deadline for 5 to 10 s.

A refusal does not save the key, so the origin still shortens the waits that it can: a renewal in a batch becomes an ordinary write, and one whose load takes over 50 ms is sent within the reserved rate.

**Resends.** The Go client resends a call for 10 s, so a renewal that was 5.8 s early [returned 0](bugs/resent-renewal-finds-no-key.md) after an outage. A late attempt now [states its start](bugs/renewal-waits-in-client.md), which counts as a wait.
Such an outage usually changes the leader, and a new one does not know which keys its predecessor has deleted. Refusing every absent key would fail each new counter, so the leader compares the key's version with an index from before the
deadline: the origin's committed index, the version of the session's deduplication record, or [without one](bugs/removed-record-hides-expired-key.md) the tombstone floor. That misses a deletion whose tombstone is already purged, which takes a call of over 35 s.

[Every voter now remembers the expirations](bugs/late-renewal-finds-recreated-key.md) for a minute, and that comparison remains only for those that it lacks.

**Limits.** A node remembers at least one deadline for each 16 KiB of an engine's memory, and forgets the oldest beyond that.
A client library that resends after `TRYAGAIN` by itself gets the reply for an absent key.

**Cost.** A leader inserts into a map for each expired key that it deletes. Not measured.
