# A timely renewal replied 0 after a wait in the proxy or the Go client

**Found by** an independent test under overload ([its five causes](renewal-lost-behind-resends.md)).

**Symptom.** A renewal that was sent 1.7 s early replied 0, where the same wait at a node gives `TRYAGAIN`.

**Cause.** The proxy did not report its waits. The Go client did so only under a deduplication record and from 1 s on, and nodes ignored the first 4 s.

**Fix.** Both send `CLIENT START` with the start of a write on the node's clock, which replaces the option `AGE` of `CLIENT CALL`. The node takes it for the arrival of the write in its connection.

| Option | Why not |
|---|---|
| An argument of `CLIENT DEADLINE` | The previous release would refuse the deadline. It also refuses the new command, but that reply can be ignored |
| An age instead of a time | It misses the wait behind a full socket, which follows the encoding |
| The time before every write | Its conversion is a lower bound, so most writes would count as having waited, and a failover could fail them. It is sent after a wait of 10 ms, or behind 32 KiB of unanswered commands. [Adopted since](renewal-delayed-on-way-to-node.md) |

Two parts follow from it. A call takes a session that has been idle since half a second after its start, because the leader dates the start by that session's record.
And the leader refuses neither for the id-key of `ONCE` nor a stored reply of it, so the Go client is also protected before cluster version 10, at upgraded nodes.

An independent tester showed two more cases with calls that began 6.5 s early, in an outage of the client's network: that session, and a call whose start followed the query of its command's properties (30 of 30 replied 0). The start now precedes that query.

Another showed calls that began up to 5.6 s early, when their node had just restarted, or was 400 ms away. The stated time covers the second case. A restarted node has no clock for the arrival, so a voter substitutes its own, which
dropped the time for which the node had held the write. The voter now adds that to the wait (the scenario `renewal-held-by-restarted-node-is-refused`, with a mutation).

**Tests.** `TestStartOfACallPrecedesTheQueryOfItsCommand`, `TestWriteThatHasWaitedStatesItsStart`, `TestResendStatesTheStartOfItsCall`, `TestCallAvoidsSessionThatHasRunDuringItsWait`, `TestClientStartPrecedesArrivalOfWrites`, and the scenario `late-attempt-under-once-gets-stored-reply` with a mutation.

**Cost.** At most one more command for each such write. A conditional write of a recently deleted key is refused if it has waited for over 1 s during a change of leader; for the Go client that took 5 s.
Through the proxy, that holds for any absent key of a range that has purged a tombstone, as after such a wait at a node.
In an overload, a session stays unused for as long as calls wait, so a range has more records. On one key, goodput was 127 to 173% of a reference rate with that rule, and 119 to 220% without (three noisy runs each).
