# A resumed process ran the writes of a closed connection whose socket was full

**Found by** an independent tester (a model) of writes and the proxy.

**Symptom.** A client sent `SET card active` and 140 KiB of other writes to a paused node or proxy, closed after 5 s, and froze the card elsewhere. After the resume the card was active.

**Cause.** [The first fix](write-outlives-connection.md) asks the kernel whether the peer has closed. The FIN was still in the client's kernel, behind the data that the receive buffer could not take.

**Fix.** Such a client looks like one that still waits, until a reply makes its kernel reset the connection. A heartbeat now detects a stall of the process of 3 s.
After one, a connection with a backlog of 16 KiB has its writes refused until 500 ms after [its next reply](suspicion-ends-before-reply.md), and for good if it is closed at either end of that period. That also covers a stall during backpressure.
The age of the input cannot replace the heartbeat: the first read reopens the window, and the data that follows is new.
The tester also showed that the `close_notify` of TLS hid the age of a write, which the heartbeat fixes too.

**Cost.** A connected client with such a backlog gets `TRYAGAIN` for that period, unless it uses `CLIENT DEADLINE`. Two clock readings for each input, and one for each write. Speed is not measured.
A client that gives up within 3 s, against the documented timeout, is protected only if its close is visible.

**Tests.** `TestResumedProcessRunsNoWriteOfAClosedConnectionWithAFullSocket` and `TestOnlyTheBacklogOfAStallIsSuspected`.
