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

On [45 machines](../docs/benchmarks.md#faults), three of six faults missed the goal. After the non-voter's pause, the slowest checks came 2 s
after it resumed. After the crash and the voter site's partition they came at the onset, the latter at the sites near it. The causes were not traced.

`TestSteadyState` measured 436 ms and 846 messages a second before, and 497 and 941 after. Its limits rose from 475 and 900 to 525 and 1,000.

## Alternatives

| Option | Result |
|---|---|
| A holder shows a write after one voter's release, two, or a majority | The floors of write p50 on world40 are 407, 460 and 482 ms. With two, a skip needs four voters' promises, which one failed voter and one slow voter prevent. Not built |
| Flush every 5 ms | 8 ms less for 38% more messages. Rejected |
| Ask a second feed source when a timer expires | At half the peak it caused duplicates and a lag of 600 ms. Replaced |
| A flag in each entry, set once all nodes are upgraded | Not built: it needs cluster-wide agreement on versions. `visibility.postpone` is a setting instead, which `init` turns on, and a node with it refuses wire version 6 |

Only the third was measured on real processes.

## What it broke

Five of 12,400 seeds deadlocked, because recovering voters waited for their own promises. A review found promises that survived a
new epoch's snapshot. Both are fixed, with tests.
