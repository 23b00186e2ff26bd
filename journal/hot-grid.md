# The hot grid: fewer steps for keys that are read and written often

**Problem.** At 12,500 checks and 30,000 writes a second with Zipf keys, 2.5% of an edge's checks waited for the clock, so the p99 was over 2 ms at a clock bound of 1 ms. The goal is 1.2 ms.
[An earlier coarse grid](coarse-grid.md) was removed because no gain could be measured at a low rate on a busy machine.

## The limit

Let W be the width of the clock interval. A read that returns the old value is constrained only by its start, and one that returns the new value only by its end. So each node has a last time of its own clock
at which it may start an old read. A read that starts just after it must not end before that time has passed at every other node, and two clocks can differ by W. With local reads, the longest wait at a change of the value is
therefore W, and the mean over that interval W/2. Rule R4 waits exactly that long. Only W and the number of changes remain.

If a read's keys change R times a second, averaged over the reads, the share W × R waits, and the p99 of the wait is W − 0.01/R. Writes of one step share a change, so R is 9.7 at that load, and at most 1/48 ms for any key.

## Options

A Monte Carlo model drew the writes of 120,000 cards of three keys in 512 ranges, with W = 2.35 ms. Visibility follows log order, so a hot key also delays the later writes of its range. Times are in ms.

| Keys that skip steps | Stride | Checks that wait | p99 of the wait | Added to the mean write | To a card with under one write a second |
|---|---|---|---|---|---|
| None | 1 | 2.29% | 1.32 | 0 | 0 |
| All | 2 | 1.29% | 0.53 | 24 | 24 |
| Written in the last two strides | 2 | 1.35% | 0.61 | 14 | 6 |
| All | 3 | 0.92% | 0 | 48 | 48 |
| Written in the last stride | 3 | 1.02% | 0.04 | 29 | 13 |
| **Written in the last two strides** | 3 | 0.97% | 0 | 33 | 17 |
| Of a card with over ten writes a second | 3 | 0.98% | 0 | 28 | 12 |
| Written in the last two strides | 4 | 0.76% | 0 | 53 | 32 |

A rate for each card is slightly cheaper, but needs new state. The leader already has each key's last write. With 4,096 ranges and 60,000 writes a second, the chosen row lowers the share from 1.91 to 0.80% for 10 million keys,
and from 1.49 to 0.63% for 300 million. It adds 23 and 18 ms to the mean write, and 4 and 3 ms to a rarely written card's.

**Who decides.** The earlier design had each holder report its share of waits. That needs a format, and it is a feedback loop: a share that the stride has halved looks like one that needs none. One holder with a bad clock would also
slow everyone's writes. The leader already gets samples of the reads. The share of them whose key was written in the last one, two or three steps predicts the waits at each stride, whichever is in use.
The price is that the leader takes its own W for everyone's.

**Not built.**

- **Holding a hot write at the leader** until its step would let other keys overtake it. But the time in the queue adds to a write's stall in a fault, and the writes of one origin must stay in order anyway.
- **Skipping the wait if the value is unchanged** gains nothing on any of the workloads, and the version of a key changes too.
- **A witness that is only the voters' median clock** would be narrower. A node with a wrong source and one with an asymmetric path could then disagree, which today's intervals exclude.
