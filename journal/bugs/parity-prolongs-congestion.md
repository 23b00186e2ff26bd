# Parity kept a node's own link congested

**Found by** [a run with 1,000 nodes](../thousand-nodes.md). At 1,200 writes a second, voters sent about seven times the bytes of their entries, and lost 8% of their packets. Three quarters of a voter's time in sending was parity.

**Cause.** After a loss, a quiet stream follows each message with up to five parity packets of full size. That hides random loss. But a voter has about 250 quiet streams, and if the loss comes from its own link, they triple its traffic.
No stream has enough packets in a round to recognize the bottleneck, and each takes the queue for a longer route. So the congestion outlived its cause.

A wrong guess was that postponements caused the traffic: they were about 2% of the bytes.

**Fix.** A peer's losses count as congestive if even its lowest round trip of the last second is 10 to 30 ms, depending on the jitter, above the lowest of the last minute. The parity to all such peers shares one budget: 500 packets a second plus a quarter of their data packets, with a reserve for leases.
A first version compared with the stream's own minimum, and failed, because that had followed the queue.
A second, which the second run with 1,000 nodes had, used the mean round trip. A tester (a model) showed that it took jitter for a queue: with 3% of loss and up to 30 ms of jitter, write p99 rose from 549 to 854 ms. It is now 545 (one run).

| 100 streams of 20 messages a second, 5 to 10 s after a congestion of 2 s | Packets a second | Dropped | p99 of the added delay |
|---|---|---|---|
| A link of twice the load, before | 7,146 | 44% | 758 ms |
| Three times the load, before | 8,176 | 26% | 283 ms |
| Twice; three times the load, fixed | 3,000; 4,502 | 0 | 0; 1 ms |
| 5% of random loss on a fast link, before and after | 8,600 | | 10 ms |

**Tests.** `TestCongestionOfUplinkEndsWithItsCause` failed before, and `TestParityOfManyStreamsHidesRandomLoss` bounds the fix.

**Cost.** A path whose route has become longer shares that budget for up to a minute. A bottleneck with a buffer of under 10 ms is not recognized.
