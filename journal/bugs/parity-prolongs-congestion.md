# Parity kept a node's own link congested

**Found by** [a run with 1,000 nodes](../thousand-nodes.md). At 1,200 writes a second, voters sent about seven times the bytes of their entries, and lost 8% of their packets. Three quarters of a voter's time in sending was parity.

**Cause.** After a loss, a quiet stream follows each message with up to five parity packets of full size. That hides random loss. But a voter has about 250 quiet streams, and if the loss comes from its own link, they triple its traffic.
No stream has enough packets in a round to recognize the bottleneck, and each takes the queue for a longer route. So the congestion outlived its cause.

A wrong guess was that postponements caused the traffic: they were about 2% of the bytes.

**Fix.** A peer's losses count as congestive if its mean round trip is 10 ms above the lowest of the last minute. The parity to all such peers shares one budget: 500 packets a second plus a quarter of their data packets, with a reserve for leases.
A first version compared with the stream's own minimum, and failed, because that had followed the queue.

| 100 streams of 20 messages a second, 5 to 10 s after a congestion of 2 s | Packets a second | Dropped | p99 of the added delay |
|---|---|---|---|
| A link of twice the load, before | 7,146 | 44% | 758 ms |
| Three times the load, before | 8,176 | 26% | 283 ms |
| Either, fixed | 3,000 | 0 | 0 |
| 5% of random loss on a fast link, before and after | 8,675 | | 10 ms |

**Tests.** `TestCongestionOfUplinkEndsWithItsCause` failed before, and `TestParityOfManyStreamsHidesRandomLoss` bounds the fix.

**Cost.** Paths with both random loss and over 10 ms of mean jitter share that budget too, so a node with many of them retransmits more. That was not measured.
