# The backlog of a client that was cut off outlived its timeout

**Found by** the author (a model) of [an attempt at backpressure for `EXPIRE`](bulk-expire-gets-no-backpressure.md).

**Symptom.** On slow links, a client pipelined 30,000 `EXPIRE`s of 100 KB values and 300 `SET card active`. It was cut off, and closed after the documented 25 s.
Another site then froze the cards. In 3 of 4 runs, at a node and through the proxy, about 30 freezes were undone.

**Cause.** A write's time counts from when it is read, and backpressure can keep input in the socket for any time. A partition hides the close.

**Fix.** The node and the proxy refuse a connection's new writes while its replies have had four consecutive retransmission timeouts (`TCP_INFO`), which take at least 3 s.
None of 6 runs undid a freeze. A client that had long stopped reading its replies is probed rarely, and remains [`write-outlives-its-connection`](write-outlives-connection.md).

**The first fix was incomplete,** as an independent tester (a model) of it showed. After a cut on the server's side, the kernel counts probes instead of retransmissions, and 55 to 59 of 300 freezes were undone in 12 of 12 cases.
Probes now count too, and none was undone in 6 cases.

**Tests.** `TestBacklogOfAnUnreachableClientIsRefusedUntilItAcknowledges` and `TestBacklogIsRefusedIfTheClientAnswersNoProbe`.

**Cost.** A bulk load that outlasts such a partition gets `TRYAGAIN` for its backlog: 23,533 of 40,000 writes at a node after an outage of 4 s, and none after 2 s. Two system calls per 500 ms for each connection that writes. Speed is not measured.
A writer that read no reply for 15 s got no refusal.
