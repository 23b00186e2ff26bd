# The speed targets on one machine

Commit 0ed4caa2 and release `ef148fdb` ran in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. The cells list the runs in their order. Times are in ms.
Each group of runs had a fresh machine, whose memory was written once beforehand: without that, two runs of [the hot grid](hot-grid.md) at a time had tails of several ms.

## One edge node

120,000 cards, 17 s of warm-up and 12 s of checks. The runs with a bound of 100 µs are those of `scripts/compare-edge.sh`, with 12 s of warm-up and 8 s of checks.

| | New | `ef148fdb` | Valkey |
|---|---|---|---|
| Check p50 | 0.09, 0.08, 0.09 | 0.10, 0.10, 0.10 | 0.09, 0.08, 0.08 |
| Check p99 | 1.44, 1.41, 1.31 | 2.53, 2.79, 2.39 | 0.26, 0.30, 0.23 |
| Check p99.9 | 4.08, 4.77, 3.25 | 4.39, 6.25, 4.15 | 0.79, 4.44, 0.34 |
| p99 of unwritten cards | 0.65, 0.63, 0.52 | 1.82, 2.54, 1.78 | 0.26, 0.30, 0.24 |
| Waiting reads a second | 152, 139, 143 | 330, 327, 307 | |
| Cores of the edge | 1.02, 0.94, 1.03 | 1.05, 1.10, 1.09 | 0.62, 0.59, 0.60 |
| Write p50, with the warm-up | 414, 414, 418 | 397, 410, 401 | |
| 100 µs: check p99 | 1.40, 0.97, 1.08 | 2.43, 2.07, 2.77 | |
| 100 µs: check p99.9 | 6.46, 6.03, 6.42 | 5.52, 4.68, 5.53 | |
| 100 µs: µs per check | 39.5, 40.6, 39.3 | 40.3, 37.1, 38.5 | |
| 100 µs: µs per write | 17.2, 16.3, 16.2 | 17.9, 17.2, 18.4 | |
| 100 µs: write p50 | 392, 391, 388 | 388, 387, 391 | |

## Forty sites

Each release used its own generator. A pair is the two phases of one cluster. The first run of `ef148fdb` met a busy host. No request failed, and there was no violation.

| | New | `ef148fdb` |
|---|---|---|
| Check p99, worst site | 1.74, 1.76; 1.94, 1.66; 1.68, 1.73 | 1.84, 2.88; 2.24, 2.11; 2.00, 1.97 |
| Its p99.9 | 2.91, 3.74; 3.33, 3.01; 3.33, 3.10 | 3.49, 5.06; 3.33, 3.94; 3.58, 3.55 |
| Hot card p99 | 1.89, 2.62; 2.18, 2.40; 2.82, 2.94 | 3.14, 3.42; 3.26, 3.36; 3.07, 3.07 |
| Write p50 | 549 in all | 524, 524; 532, 524; 524, 524 |
| Write p99 | 688, 696; 696, 696; 688, 688 | 614 in all |
| Last old value of 75 freezes: p50 | 229, 233, 233 | 233, 233, 233 |
| Its p99 | 313, 313, 313 | 313, 316, 317 |
| Cores of the median voter | 0.38, 0.39; 0.41, 0.40; 0.39, 0.39 | 0.44, 0.49; 0.48, 0.51; 0.49, 0.48 |
| A non-voter's crash: slowest check | 20, 33, 7 | 41, 34, 19 |
| Its slowest write | 931, 931, 941 | 957, 941, 917 |
| A voter's crash: slowest check | 85, 96, 109 | 54, 116, 95 |
| Its slowest write | 1,169, 1,186, 1,242 | 1,246, 1,177, 1,238 |

The slower writes are the cost of the hot grid. Its own share of the 0.3 ms that the check p99 gained was not isolated.

## Writes, and four sites at their peak

This machine's host was busy: its CPUs waited 70 to 323 s in each run of about 2 minutes. One rate was lost from the output. etcd is the version that conda-forge chose, which was not recorded.

| | New | `ef148fdb` | etcd |
|---|---|---|---|
| `measure-fan-out.sh`, 20 + 6 s: µs per write at a voter | 140.0, 140.5, 139.5 | 172.5, 182.6, 166.1 | |
| At a non-voter | 28.3, 28.3, 28.2 | 32.1, 34.7, 30.3 | |
| `compare-writes.sh`, 6 + 5 s: writes a second | 31,474, lost, 48,063 | 33,001, 46,441, 47,405 | 29,900, 35,658, 28,374 |
| Idle world40, both at once: percent of a core at a non-voter; a voter | 2.69; 9.82 | 2.65; 12.57 | |

world4 ran with two copies, TLS and 400,000 card keys, for 8 s after a warm-up of 5 s. The generators of `ef148fdb` wrote no result within their limit of 28 s, so there is no comparison.

| Load | Check p99, worst site | Failed checks | Failed writes | Write p50 | Generator's lateness p99 |
|---|---|---|---|---|---|
| 25,000 checks a second at each site, and 60,000 writes | 2,048, 176, 58 | 0 | 0 | 1,114, 786, 721 | 1,982, 65, 23 |
| A tenth of the checks, and 120,000 writes | No result, 31, 56 | 0 | 9.0%, 8.9% | 1,524, 1,966 | 223, 426 |

The goals, a p99 of 2 ms and 120,000 writes a second, are missed. No result had a violation.
