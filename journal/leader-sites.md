# Leader sites

## Problem

A write on world40 took 524 ms at the median, of which four WAN hops are 462. Every voter site led a fifth of the ranges, although the
path through the best leader is over 50 ms shorter than that through the worst. The minimum lead of 4/3 of a round trip then cancelled that advantage.

## Options

Simulator, world40, 600 writes a second. The rows marked * are from a prototype at `b1d367f`, whose messages were counted at another scale, and whose unchanged latency was 512 / 598.

| Configuration | Write p50 / p99 | Messages a second |
|---|---|---|
| Every voter leads | 511 / 598 | 26,600 |
| * London and Singapore lead, with the ordinary margins | 503 / 593 | 31% fewer |
| * Every voter leads, with the small margins | 507 / 598 | 35% more |
| London and Singapore lead, with the small margins | 487 / 589 | 23,700 |
| The same with the best voters, of which Dubai and Mumbai lead | 442 / 524 | 23,400 |

So the small margins belong to the leader, not to the cluster: they apply to the entries of a node at a leader site. When both sites have failed,
their successors have the ordinary margins without a further rule.

## Ranks

- **The other leader site is the last successor.** The prototype made it the first. One failure would then put every range on one site, five times its usual share,
  and the best two leaders are often neighbors that fail together. Now no site leads more than its share plus a part of the failed one's. That order was chosen by reasoning; the other was not measured again.
- **The rank uses the range's index within its shard.** The prototype used the range's number modulo two. With an even shard count, half of the engines of each leader would have led nothing.
- **A standby inherits the preference** of the site that it replaces, so that a long outage keeps the division of the work.
- Regional keyspaces ignore the list. A leader site among their voters would get all their ranges too, for a gain of a few milliseconds.

## A wrong guess: the three margins are independent of the postponement

On world8 with Singapore and Sydney leading, the model of `advise` predicted 467 ms and the simulator gave 490. Sydney's lead oscillated between 335 and 370 ms.
A voter postpones an entry no later than a quarter of a round trip before `visible_at`. The leader's own release takes a whole round trip, so with a lead under 5/4 of one,
the slowest voters postponed entries without any fault. Their promises then did not count, the holders reported a longer lead, and the postponements stopped until it fell again.

That limit now derives from the lead that the ordinary margins would give. `TestAdvice` fails if voters postpone in a steady state.

| | Postponements a second | Write p50 / p99 | Slowest read |
|---|---|---|---|
| world8, before; after | 224; 0 | 487 / 553; 475 / 532 | 27; 6 |
| world40 with London and Singapore, before; after | 171; 0 | 490 / 587; 487 / 589 | 6; 5 |

## What it costs

**Reads through a fault.** When a voter crashes with acknowledgements in flight, some voters release an entry and others postpone it. Reads then wait for the end of the postponement,
which does not move when `visible_at` comes sooner. This is the slowest read elsewhere in three such crashes of each voter of world40, in the simulator. The goal is 150 ms.

| Placement | For each voter |
|---|---|
| Every voter leads | 131, 50, 47, 69, 101 |
| London and Singapore lead | 145, 102, 50, 105, 56 |
| The best voters | **165, 151, 153**, 42, 39 |

Before the fix above, one seed of `TestReadsThroughOneFault` reached 153 ms with London and Singapore; its maximum is now 145. With the ordinary margins and the same leaders,
a shorter experiment reached 139 ms, against 127 with the small ones, so larger margins are no remedy. The growth of the modelled lead without the failed voter does not predict these waits: it is 4 ms for the voter with 131, and 33 for the one with 47.

With real processes on world8, `leader-crash`, `leaders-crash` and `leaders-partition` had slowest writes of 1,279, 1,250 and 1,327 ms, and slowest checks of 59, 111 and 105 ms.
An earlier run that shared its three CPUs with a compiler had 1,429, 2,221 and 1,586 ms, and 376, 280 and 122 ms. Neither had a failed request at an untouched node.

**Load.** world8 at 1,000 writes of 2 KB a second, three alternating runs, with all processes on three CPUs of a busy machine. The CPU time of a non-voter varied from 0.13 to 0.22 cores, so the table has ratios to it.

| | Every voter leads | Two leader sites |
|---|---|---|
| CPU of the busiest voter | 1.64, 1.80, 1.67 | 1.99, 2.13, 1.91 |
| CPU of the median voter | 1.60, 1.76, 1.62 | 1.59, 1.67, 1.58 |
| MB/s out of the busiest voter | 5.4, 5.4, 5.4 | 8.2, 8.1, 7.9 |
| Write p50 | 582, 549, 590 | 520, 520, 549 |

At 3,000 writes a second those CPUs were saturated: 27 to 36% of the writes failed when every voter led, and 35 to 46% with two leader sites. The peak on separate machines was not measured.

On world40 at 600 writes a second, where a voter's CPU goes mostly to messages, the busiest voter used 0.47 to 0.51 cores with two leader sites and 0.52 to 0.53 without.
It sent 13 to 16 MB/s instead of 13, and up to 20 with the best voters. [benchmarks.md](../docs/benchmarks.md#placement) has the latencies of those runs.

## Decision

The default is the empty list. Two leader sites save 5% of a write's latency. At a light load they are free. Where writes dominate, they cost the busiest voter 18% more CPU and half as much traffic again, and that voter bounds both the write capacity and the worst site's check tail.
They also leave two fifths of the rate that leaders reserve for urgent writes. Finally, `init` knows no round trips when it is given hosts.
