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

## Runs

The load above with TLS, on a virtual machine with 32 cores. A build with a switch changed the longest stride in one running cluster, in rotating order, for 6 s each. Each cell has three clusters; times are in ms.
In the runs marked with an asterisk the whole machine stalled, and the generator was 3 to 54 ms late.

| Longest stride | Check p99 | p99 of unwritten cards | Waiting reads a second | Write p50 |
|---|---|---|---|---|
| 1 | 2.18, 62*, 2.15 | 0.98, 54*, 0.78 | 304, 488*, 331 | 415, 470*, 412 |
| **3** | 1.31, 1.83, 1.44 | 0.55, 0.83, 0.53 | 144, 198, 141 | 442, 433, 457 |
| 4 | 760*, 1.61, 20* | 741*, 1.01, 6.7* | 1,848*, 129, 384* | 456*, 453, 465* |

An earlier series had separate clusters on a machine with steal, so only its counts are usable: 475, 354 and 370 waiting reads a second at stride 1, and 196, 168 and 174 at stride 3.
The time that reads waited for late entries or releases fell from 25, 6 and 13 s to 9, 7 and 4 s, because two of a stride's three batches are early. Another 16 ms of lead for hot keys alone gave 7, 2 and 8 s, which is no clear gain.

On world40 at 30,000 reads and 600 writes a second, the write p50 rose from 524-532 to 549-557 ms, and the p99 from 614-639 to 696-754. The last old value of a cold freeze stayed at 221 to 233 ms.
The generator was too late in five of those six runs to compare the checks. In the simulator's world40, the hottest card's waiting checks fell from 4.1 to 1.4%.

**Faults.** With every key forced to stride 3, the slowest writes of `TestFailoverTime` had a p90 of 1,043, 1,293 and 1,579 ms for faults of no, one and two voters, against 1,045, 1,265 and 1,534.
A stalled write ends with the fault, not with its schedule. The slowest reads of `TestReadsThroughOneFault` took 12 and 96 ms, against 10 and 59.

**A wrong first version** counted the reads of every recently written key. The polls for a single freeze then looked like the reads of a hot key, and `TestFreezeTime` failed: a read behind a cold freeze waited 540 ms instead of 450.
A key now counts only once it has been read often for a second. In a range that really has a hot key, such a read does wait that much longer.

## Related questions

**Why W exceeds twice the bound.** At a bound of 1 ms, the median interval reached 1.30 ms into the past and 1.23 into the future. The emulator rounds each delay up to a whole millisecond, and the witness must allow for that jitter.
With a timer of 20 µs it was 1.16 and 1.12, in one run each. So half of the excess is the emulator's, and the rest is scheduling delay and 200 ppm of the best exchange's age. Neither was changed.

**Why writes became 30 ms slower after `b1d367f`.** A write of the leader's own client waits for an echo from another site, which rules out a pause (rule R5). A third of this load's writes are such.
Without that check, one run had a p50 of 397 ms, against 422 and 443 with it, and 389 for `b1d367f`. The check stays.

**Checks that wait for a cold freeze.** At the peak on 40 sites, 0.22% of the checks waited for up to the whole lead, behind 4,500 unscheduled freezes a second. A model of that load on the real `KeyActivity` gives
2.5 to 4% in the first 5 s after a step from idle, 0.07 to 0.25% up to 20 s, and 0.035% after a minute. So the leaders were still learning. If one sample of a busy node made a key hot, the last figure would fall to a third,
the middle one would not fall, and more real freezes would be slow. That was not built.

## What stands in the way

At stride 3, 1.1% of the checks still wait, and 0.4 to 0.6% of even the unwritten cards' checks take over 1.2 ms on that machine. Together they keep the p99 just above 1.2 ms. A fourth step would remove a fifth of the waits,
for 20 ms more on the mean write. A clock bound of 0.5 ms would remove half of them at no cost.
