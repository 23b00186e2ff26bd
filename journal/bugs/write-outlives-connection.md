# A write without a reply overwrote a later one

**Found by** the author (a model) of [the deadlines](uncertain-write-overtaken.md).

**Symptom.** A client sent `SET card active` to a paused node or proxy, timed out, closed the connection, and froze the card elsewhere. The resumed process ran the old write, after a pause of any length.
A proxy of 15a9483 is such a client of its nodes.

**Cause.** A write's deadline counts from when the process reads it.

**Fix.** The kernel knows that the peer has closed the connection, and the age of its last data (`TCP_INFO`). If that exceeds 500 ms, the node or proxy refuses the writes.
A close alone is not enough, since `nc` closes its side and waits for the replies. Age alone is not either, since backpressure makes input old. So only input that follows a wait of 500 ms is checked. A [full socket](full-socket-hides-close.md) needs more.

**Test.** `TestResumedProcessRunsNoWriteOfAClosedConnection`.

**Cost.** Two system calls for each such input. A client that half-closes gets `TRYAGAIN` after a stall of 500 ms. Speed is not measured.

**No fix exists for the rest** (`TestWriteOfALostConnectionCanFollowItsSuccessorBeforeItsDeadline`). Take two executions:

1. Client A sends W1, the network delays it, and A gives up. B's W2 is acknowledged. W1 then arrives, and A's close arrives after W1 has committed.
2. B's W2 is acknowledged. A then sends W1, and closes after the reply.

Every process gets the same bytes at the same times. The second has no fault, so W1 must succeed and follow W2. It then does so in the first too.
A crash of A's node looks to A like the reset of the first execution, so an order for that case alone would give no client anything to rely on.
The history is linearizable, because W1 never returned. Only the client can add the missing information: `CLIENT DEADLINE`, `IFEQ` or `ONCE`.
