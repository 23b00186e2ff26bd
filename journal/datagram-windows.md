# Datagram windows, pauses and fairness

A stream was limited to 9.8 MB in flight, or 32 MB/s at a round trip of 300 ms, and the peak needs 60 MB/s and twice that to catch up. A receiver that
overflowed its socket asked for TCP, and the losses and delays of its pause counted as congestion, so a late node got less bandwidth.

Unless they are simulated, the figures are from one shared 32-core machine with a load average of 35 to 160, one run each.

## Windows
| Option | Result |
|---|---|
| A limit of 64 MiB, and slow start on each acknowledgement | `BenchmarkThroughput`, with TLS and emulated delay: 151 MB/s at 300 ms and 257 at 130 ms, ramp included |
| A resting window of 1.1 MiB *plus* 4 MiB/s, always paced at 64 MiB/s or more | Rejected. A simulated link of 4.8 Mbit/s had a queue of 10 s, and shallow queues dropped 24 to 26% |
| **The larger of the two, with that pacing for only the first 1.1 MiB of a backlog** | The queue stays under 750 ms. A 1 MiB message is 13 ms late at 300 ms |
| **A quiet stream starts at twice the rate of the node's busiest** | Simulated: a step from idle to 20 MB/s at 300 ms is under 20 ms late. Without it, a holder that changed its source lagged 0.5 to 0.9 s on 45 machines |

With two 1 MiB writes a second on world8, the old and the new build running at once, the hot-card check p99 was 583 and 53 ms (46 and 35 without those writes).
With ten, datagrams and emulated TCP, which has no pacing, both gave large writes a p50 of 1.3 s, so the rest was not the transport's. With the later
changes to the engine, on a quieter machine, ten a second left the check p99 at 3.4 ms.

## Pauses
An acknowledgement that ends a silence marks an interruption: the losses of the next round trip and the samples of earlier segments are ignored.
A receive window replaces the overload report. With real packets at 60 MB/s and 300 ms, a receiver that was stopped for 2 s got 95, 208 and 116 MB/s in the next three
half seconds, and then had no backlog. The sender repeated 6,898 segments for 7,209 lost packets, and nothing reconnected or switched. Two defects appeared on the way:

- An almost full socket accepts small packets and drops large ones, so the size probes reported a black hole: 13,544 retransmissions, many in fragments, and half a second more.
  A late result now reduces the size only if it repeats.
- An acknowledgement lists 256 ranges. The segments beyond them counted as in flight and filled a reduced window, so the gaps could not be retransmitted:
  8 KB/s on a simulated link of 2.4 MB/s. Retransmissions are now only paced.

## Leases, and the engine's lock
Five sockets share the port, and a three-instruction BPF program selects one by the session ID. The receiver chooses that ID, so the wire format did not change, and
no second port is needed. Each link's goroutine encrypts its own backlog, 112 KiB at a time, and writes outside the peer's mutex.

`Send` copies into a pooled buffer and signals that goroutine, unless the node sends under 500 messages a second, where the wake-up would cost more than the write.
In the profile of a busy voter on its own machine, `Send` was then 2% of the CPU, nine tenths of it in building the frame. Passing ownership of the buffer would save at most that, so the interface is unchanged.

| CPU ns per byte, both nodes, three runs | MTU 1,500 | MTU 9,000 |
|---|---|---|
| Parity always covers a random half of the last 64 segments | 5.2-5.6 | 4.3-4.5 |
| **Only after a loss** (with the changes of the next section) | 5.0-5.6 | 4.1-4.3 |
| Also padding segments to the size of parity, for fewer system calls: rejected | 4.9-5.6 | 4.2-4.3 |

## Sharing a link with TCP
Real packets, a round trip of 103 ms, and `tbf` at 40 Mbit/s on the receiver's ingress. Each cell is the Mbit/s of one stream and of one TCP flow over 35 s, with queues of 25 and 100 ms.

| | 12 Mbit/s against BBR | Unlimited against CUBIC | Loss when alone |
|---|---|---|---|
| Halve above 15% loss | 3.0, 35; 3.4, 34 | 28, 0.9; 33, 1.0 | 11%; 11% |
| Yield 15% to a full queue, and regrow on a cubic curve | 2.3, 36; 1.7, 36 | 34, 3.5; 22, 17 | 1.1%; 0.6% |
| And bursts of 4 packets, not 64, at a bottleneck | 7.8, 30; 4.5, 33 | Not run | Not run |
| And an acknowledgement for 16 segments, not 64, and heavy loss averaged over two rounds | 13, 24; 7.4, 30 | 33, 3.7; 32, 7.1 | 0.9%; 0.8% |
| And additive increase, and undoing a drain that did not help (load average 160) | 13, 23; 9.0, 29 | 30, 2.1; 28, 10 | 4.4%; 1.7% |

Starvation by BBR was unexpected, and matters most, because snapshots use BBR. It keeps the queue full, so every burst loses much of itself. The last row also
removed a case in which CUBIC held a stream to 6.6 of its 12 Mbit/s behind a queue of 400 ms.

Four streams with lasting backlogs left CUBIC 0.6 Mbit/s behind a queue of 25 ms, and making them yield at the same instants changed nothing (0.8).

## Pacing at the bandwidth
That controller failed at the peak. Each pair of virtual machines was a drop-tail bottleneck of 25 to 40 MB/s with about 1.5 MB of buffer, and after one stall a feed of 22 MB/s
got about 13 for 10 to 30 s. In `TestBacklogDrainsAtCapacityOfBottleneck` at 200 ms, it still lagged 20 s after a stall of 250 ms. The reductions were replaced:

| Change | Its own effect |
|---|---|
| Pace at the highest delivery rate of four rounds, without parity | Seven of eight simulated backlogs drained within 6 s. The eighth took 15 s, because a burst had set a low first estimate |
| Probe in every round after a clean cycle, and continue a full list of ranges in further acknowledgements | A stall of 250 ms drains in 0.4 to 0.65 s, and a pause of 2 s in 4.5 to 5.7 s, at 94% of the capacity or more. 256 ranges had limited the repairs in a round trip |
| The most parity for leases after a burst of losses | The worst lease message is 145 ms late instead of 378 |
| A backlog makes up for 25 ms of timer lateness | Found with real packets at a load average of 330: a stream that was alone used 25 to 29 of 40 Mbit/s, and now 35 to 39. Lost time lowered the estimate, and so the next rate |
| Rejected: a window of one bandwidth-delay product after loss | Less loss at a fixed capacity, none less at a varying one, and a worse lease delay |
| Rejected: two draining rounds, and fewer probes in a long backlog | CUBIC got 0.7 and 2.8 Mbit/s instead of 0.3, but the slowest drains took 6.3 s instead of 5.6, and 1.1 s instead of 0.6 |
| Yield 15% once a backlog is 30 s old | CUBIC gets 1.9, 3.7 and 9.9 Mbit/s with queues of 25, 100 and 400 ms, instead of 0.3, 0.3 and 2.9 |

With real packets and `tbf` at 30 MB/s with 1.5 MB, a backlog drained at 29 MB/s. **Not solved:** a backlog loses up to 20% of its packets while the capacity varies.

## Several overloaded streams
Each stream took what another had just yielded, so together they still starved TCP. `TestNeitherStreamsNorCubicStarve` reproduces that with a model of CUBIC.
The cells are its share of the link in percent, from 50 to 80 s, with queues of 25, 100 and 400 ms.

| Change, cumulative | One stream | Four | Eight |
|---|---|---|---|
| Yield 15% for 4 s | 19, 30, 72 | 1, 1, 17 | 0, 0, 9 |
| Reduce to 70% at each loss with a queue, down to half, and grow 4% a second | 39, 51, 56 | 29, 10, 48 | 0, 4, 40 |
| Down to 30%, give up only there, and pace after a single loss | 44, 59, 71 | 33, 37, 61 | 0, 22, 53 |
| That minimum from the backlog's mean rate, since a late stream has taken the others' share | 44, 59, 72 | 33, 37, 64 | 0, 33, 55 |
| Rejected: down to 15% | 44, 60, 76 | 33, 38, 75 | 0, 38, 55 |
| **6% loss counts without a queue**, since a queue that is always full enters the minimum round trip | 44, 59, 72 | 34, 47, 44 | 35, 33, 56 |

Beside a flow that sends 80% of the link whatever the loss, one stream gets 18% instead of 24%. The same link was then run in real time, with the kernel's TCP attached
through a TUN device. Mbit/s of the streams and of TCP, one run each:

| | Before | After |
|---|---|---|
| One stream, CUBIC | 29, 7.8; 28, 11; 13, 26 | 23, 14; 19, 20; 17, 22 |
| Four streams, CUBIC | 39, 0.1; 38, 0.9; 33, 7.4 | 24, 14; 23, 15; 16, 23 |
| One stream, BBR | 25, 11; 30, 8.6; 18, 20 | 14, 13; 9.0, 20; 17, 22 |
| Four streams, BBR | 39, 0.3; 39, 0.5; 39, 1.3 | 16, 18; 22, 8.6; 21, 18 |

Beside BBR, up to a third of the link is now unused. The first 30 s of a backlog are unchanged.
