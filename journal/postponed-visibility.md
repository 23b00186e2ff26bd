# Postponed visibility

After `visible_at`, a read waited for a release that a failed machine made late. One paused machine thus gave every site a second with
a check p99 of over 300 ms. With [rule R9](../docs/protocol.md#r9-postponement) the voters postpone such a write, and reads skip it.

## Gain and cost

| Slowest read elsewhere in the simulator, ms | Non-voter's fault | Voter's fault |
|---|---|---|
| Without postponement, median | About 510 | About 460 |
| With it, world40, 12 seeds: median, maximum | 6, 19 | 42, 79 |

An earlier version reached 68 and 201 ms in 96 seeds on world8. On 55 machines at half the peak, the check p99 of the other sites in the
second of a non-voter's pause fell from 246 to 6.1 ms. Write p50 rose from 496 to 532 ms. [one-machine-runs.md](one-machine-runs.md) has
alternating runs, in which it rose by 50 ms.

On 45 machines, three of six faults still missed the goal. [disagreeing-voters.md](disagreeing-voters.md) has the causes.

`TestSteadyState` measured 436 ms and 846 messages a second before, and 497 and 941 after. Its limits rose from 475 and 900 to 525 and 1,000.

## Alternatives

| Option | Result |
|---|---|
| A holder shows a write after one voter's release, two, or a majority | The floors of write p50 on world40 are 407, 460 and 482 ms. With two, a skip needs four voters' promises, which one failed voter and one slow voter prevent. Measured below |
| Flush every 5 ms | 8 ms less for 38% more messages. Rejected |
| Ask a second feed source when a timer expires | At half the peak it caused duplicates and a lag of 600 ms. Replaced |
| A flag in each entry, set once all nodes are upgraded | Not needed: every node obeys promises, and voters postpone from cluster version 7 on. A setting did that first, and cost a second rolling restart |

Commit `eeaaa76`, which the next commit removes, selects the alternatives at link time. Each ran three times, in turn, on world8 with 4,096 ranges, 15,000 uniformly
chosen keys, 30,000 reads and 2,000 writes a second. The runs had 12 CPUs of a shared machine, where the generator was up to 29 ms late. Figures are in ms,
and each crash includes the restart 2 s later.

| An entry is shown on | Write p50 | Slowest check: non-voter crash | Voter crash | Copies per write, over the run |
|---|---|---|---|---|
| One watermark, without postponement | 438, 438, 430 | 437, 415, 446 | 362, 351, 362 | 1.08-1.09 |
| One promise, and skipped on five | 459, 455, 459 | 511, 92, 96 | 524, 511, 501 | 1.10-1.12 |
| Two, and skipped on four | 496, 496, 496 | 92, 82, 101 | 93, 56, 98 | 1.09-1.10 |
| **Three, and skipped on three** | 524, 516, 512 | 79, 27, 43 | 104, 69, 71 | 1.09-1.10 |
| The same, with two sources for each of the three non-voters | 512, 516, 516 | 34, 62, 85 | 100, 50, 57 | 1.46-1.47 |

Two promises would win back 20 ms, but missed the non-voter's goal in every run, and cannot postpone with two voters down.

A cluster of 5fa2a26 was upgraded node by node under load, without a failed request. A non-voter's pause delayed checks by 410 ms while the versions were mixed,
and by 15 ms after `leasekv upgrade finish`. That run needs `lease_transport = "tcp"`: the two versions emulate the delay of datagrams at opposite ends, which looks like a wrong clock.

## What it broke

Five of 12,400 seeds deadlocked, because recovering voters waited for their own promises. A review found promises that survived a
new epoch's snapshot. Both are fixed, with tests.
