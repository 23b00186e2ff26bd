# Timely renewals replied 0 under overload and kills of voters

**Found by** an independent test: 119 of 29,854 renewals that were sent 1.7 s early. A build that logged each such reply at the leader showed five causes.

| Cause | Within the promise | State |
|---|---|---|
| A new leader sealed after one round trip, but the origins' backlogs of resends took 240 to 700 ms. This was 25 of 28 in the first traced run | No | Fixed: the wait ends one round trip after the last resend, and starts anew for at most half a lease period |
| The client's node held the write, or had it returned by its neighbor, and did not report that wait. The trace fits that, and the simulator shows it | No | Fixed: any wait before the write leaves the node is reported, so the reply is `TRYAGAIN` |
| It waited in the proxy or the Go client, and reached a node under 1 s early | No, once the promise counts from the client | [Fixed](renewal-waits-in-client.md) |
| It took 2 s from its origin to the leader | Yes | Unchanged |
| Its resend reached a restarted leader 415 ms after the election and after the deadline, behind a later write of another origin (4 in one run) | Only if that counts as its delay to the leader | Fixed: the reply is `TRYAGAIN`. The leader cannot also hold back writes without missing the failover time |

Replies of 0 on direct connections to nodes, in runs of 60 to 70 s with 15,000 to 34,000 renewals of all kinds, on three busy CPUs:

| Build | Replies of 0 |
|---|---|
| Before | 11, 23 |
| The first fix | 10, 4 |
| Both | 0, 0 |

**Tests.** The scenarios `new-leader-waits-while-resends-arrive` and `held-renewal-finds-key-or-is-refused` failed before. The first has a new mutation, and `r10-window-wait-not-reported` now removes the report of any wait.

**Cost.** After an election under load, reads of a key at its deadline can wait for the seal up to half a lease period longer. A conditional write that was held for 10 ms or more is refused if its key has expired since.

## A later write overtakes the resend

A renewal that did not wait at its node is now refused if its key is still unsealed, and only the log's later writes keep it from being evaluated at its arrival. So is one whose unsealed key such a write has replaced, as `SET NX` does.
Both tests use exact expiration times, so no write of a key that was merely deleted fails. A renewal that arrives after the new leader's wait and seal still replies 0: that is its delay to the leader, which the promise excludes [with a proof](../renewal-arrival.md).

**Tests.** The scenarios `overtaken-renewal-is-refused` and `renewal-overtaken-on-its-key-is-refused`, each with a mutation that restores the old reply. The three scenarios `renewal-behind-*` required "no key", and now require the refusal.

**Cost.** An `INCR` of a counter that expires during a failover of over 1 s can fail, where it restarted the counter.
