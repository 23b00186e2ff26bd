# An uncertain write overwrote its acknowledged successor

**Found by** independent testers (models) of the core, the clients, the tools and recorded histories.

**Symptom.** `SET card active` got `UNCERTAIN`, a later `SET card frozen` got `OK`, and the card ended active. One paused node was enough:
within a bulk pipeline, through a priority queue, behind a delayed reply, after a restart of the forwarding node, or through the proxy with TLS.

**Cause.** A copy of an abandoned write could enter the log at any time. A guard of 3.8 s in one node's memory stood in for an order.

**Fix.** Each copy has a deadline that the leader checks, and `UNCERTAIN` waits until it has passed (R5). The client server, the proxy and the bulk writer pass
their own timeouts on. Two other designs were rejected on paper:

- A deadline in wall time would stop all writes whenever the expiry interval is wide, as with one voter down and one wrong clock. The receiver's elapsed time needs no such assumption.
- A fixed deadline of a forward is either too short for an election or too long for the key's writes to resume within `lease_period`. It is short and renewed instead.

Before cluster version 8 the guard remains. It now counts from the write's timeout and caps the successor's priority, and the proxy no longer takes one TLS record for an empty socket.

**Tests.** The simulator checks the order after every `UNCERTAIN`; `writeOrderScenarios` and three `r5-` mutations aim at it. In the proxy,
`TestUncertainFollowsTheDeadlineOfTheWrite` and `TestTLSRecordsBehindAnUncertainWriteDoNotOvertakeIt`. `internal/engine/replica/write_deadline_test.go` covers the leader's queue and the old guard.

**A regression, found by a second tester.** The proxy read a node's clock only with writes, so the drift margin used up the whole deadline on a connection
that had carried only reads for half an hour. A reading over 30 s old is now renewed first (`TestOldReadingOfTheNodeClockIsRenewedBeforeAWrite`).
The same tester found that a deadline of 4 s failed most writes of concurrent bulk loads through the proxy. Those now have 20 s (`TestBulkLoadHasALongerDeadline`).
A third found that a forwarded write of 1 MB never crossed a link of 8 Mbit/s within its deadline, which now grows with the size (scenario `large-forward-outlasts-slow-link`).
The keys of such a write can therefore stay blocked for up to 3.8 s if its target fails.

**Before `upgrade finish`.** Deadlines first waited for cluster version 8, although earlier releases skip the new fields. Nodes now always send and enforce them, and keep
the guard as well until version 8. The proxy waits out a deadline at any node that takes one (`TestUncertainWritePrecedesItsSuccessorBeforeVersion8`, and the simulator's check in every seed).

**No fix exists while the leader runs an earlier release** (`TestUncertainWritePrecedesItsSuccessorAtALeaderWithoutDeadlines`). The origin has sent a proposal, and is then cut off. It must answer within 4 s.
The successor goes through the old leader alone, and the proposal arrives after it. No new code runs between the send and that arrival, and nothing in an old proposal expires with time.
The origin could only refuse every write to an old leader, which ends rolling upgrades. An old origin, relay or proxy sends or passes on no deadline, with the same result.
A write that got no reply has [its own file](write-outlives-connection.md).

**Cost.** New wire fields and a record (version 8), and `CLIENT DEADLINE`. `UNCERTAIN` after a snapshot, or after the proxy loses a connection, now takes up to 4 s and delays
the connection's later replies. A forward to a node that pauses for over half of `lease_period` fails instead of waiting. The proxy sends one more command for each write, waits a
round trip before a new connection's first write, and limits a bulk load by a window. Speed is not measured.
