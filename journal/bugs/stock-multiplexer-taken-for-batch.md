# A library's multiplexed connection stayed a batch sender

**Found by** an independent test, in which streaming connections at three of five nodes had about 95% of their writes refused for 10 s, and reproduced with `scripts/overload --matrix --connections 4`.

**Symptom.** Four connections sent 5,600 writes of 2 KiB a second, under half of the capacity. Without a fault a third failed with `TRYAGAIN`, and after a stall 60 to 80%, for as long as the load lasted.

**Cause.** 2 MiB of unanswered requests, or the backlog of a stall, marked a connection as a batch sender. Its writes then had the bulk rate, and the node stopped reading it.
The input aged until it was refused, and the backlog kept the mark. [The earlier fix](multiplexer-taken-for-batch.md) covered only clients that state deadlines.

**Fix.** A connection is a multiplexer for 30 s once it has added a few fresh requests to unanswered ones in 32 periods of 5 ms in a row. Neither mark applies to it then.

**Test.** `TestBacklogOfAMultiplexerIsNoBatch`. The same load then failed no write without a fault, nor from 5 s after a stall of the client or of its node, in one and two runs.

**Cost.** A large pipeline on such a connection gets refusals instead of backpressure, and competes with other pipelined writes.
A connection that starts with a backlog, or that sends over 64 requests or 64 KiB in every 5 ms, still counts as a batch sender.
