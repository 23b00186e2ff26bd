# The backlog of a client that was cut off outlived its timeout

**Found by** the author (a model) of [an attempt at backpressure for `EXPIRE`](bug-bulk-expire-gets-no-backpressure.md).

**Symptom.** On slow links, a client pipelined 30,000 `EXPIRE`s of 100 KB values and 300 `SET card active`. It was cut off, and closed after the documented 25 s.
Another site then froze the cards. In 3 of 4 runs, at a node and through the proxy, about 30 freezes were undone.

**Cause.** A write's time counts from when it is read, and backpressure can keep input in the socket for any time. A partition hides the close.

**Fix.** The node and the proxy refuse a connection's new writes while its replies have had four consecutive retransmission timeouts (`TCP_INFO`), which take at least 3 s.
None of 6 runs undid a freeze. The check needs an unacknowledged reply, so a client that had stopped reading its replies remains [`write-outlives-its-connection`](bug-write-outlives-connection.md).

**Test.** `TestBacklogOfAnUnreachableClientIsRefusedUntilItAcknowledges`.

**Cost.** A bulk load that outlasts such a partition gets `TRYAGAIN` for its backlog. Two system calls per 500 ms for each connection that writes. Speed is not measured.
A writer that read no reply for 15 s got no refusal.
