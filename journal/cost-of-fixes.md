# What the bug fixes cost together

Each `bug-*.md` has its own cost in availability and formats. Without a fault, latency is unchanged, a write takes about 8% more CPU at 1,500 in flight, and bulk loads across the WAN are slower.

15a9483 and the fixed code ran alternately, three times each, on two otherwise idle 32-core AMD EPYC virtual machines. The commands are `scripts/measure.sh` for world40,
as in docs/benchmarks.md, and `scripts/compare-writes.sh leasekv`. No request failed.

| | 15a9483 | 1b3d526 | 15a9483, 30 s | 96aefb0, 30 s |
|---|---|---|---|---|
| Check p99 at the worst site, ms | 2.11, 1.71, 1.70 | 1.71, 1.79, 1.90 | 2.75, 2.53, 2.88 | 2.59, 2.85, 2.14 |
| Write p50, ms | 524 | 524 | 524 | 524 |
| Thousands of writes a second | 44.0, 49.5, 50.7 | 51.9, 48.5, 51.3 | 42.8, 48.5, 49.5 | 48.5, 50.5, 48.6 |

The machine matters more than the commit: on a third, 15a9483 had a check p99 of 2.14, 3.30 and 2.00 ms, and a write p50 of 524, 532 and 524 ms.
These runs have no TLS, so they omit the confirmation of users at each command. They also omit the proxy, and a sole voter's second fsync.

## With write windows, stamp files and summaries

The same method, with runs of 30 s. The first four rows are of 1201470, and the others of 85edc54. In those the host withheld 75, 294 and 0 CPU seconds from the runs of 15a9483, and 392, 75 and 1 from the others, so only the last pair compares well.

| | 15a9483 | Fixed code |
|---|---|---|
| Check p99 at the worst site, ms | 2.24, 2.11, 2.03 | 2.53, 2.02, 2.02 |
| Write p50, ms | 524 | 524 |
| Thousands of writes a second, 1,500 in flight | 40.9, 49.3, 50.1 | 49.3, 50.1, 49.7 |
| µs of CPU a write | 76, 61, 61 | 67, 66, 64 |
| Thousands of writes a second, 12,000 in flight | 86, 27, 120 | 69, 129, 152 |
| The same with 4,096 ranges | 74, 75, 106 | 19, 90, 102 |
| The same with 2 CPUs a node | 33, 14, 70 | 21, 59, 55 |

On a busy machine, an independent tester (a model) measured imports and a restore across emulated WAN delays at up to 2.3 times the duration of 15a9483. The run on 110 machines has not been repeated with the write windows.

## At 38488d9

The same method. The host withheld 235 CPU seconds from the first run of 15a9483, and 27 from the first of 38488d9. It withheld under 2 from the run with 4.54 ms, which is unexplained.

| | 15a9483 | 38488d9 |
|---|---|---|
| Check p99 at the worst site, ms | 70.66, 1.86, 2.05 | 2.21, 2.00, 4.54 |
| Write p50, ms | 541, 524, 524 | 524 |
| Thousands of writes a second, 1,500 in flight | 44.7, 50.7, 45.3 | 49.6, 48.2, 49.4 |
| µs of CPU a write | 70, 59, 67 | 63, 64, 63 |

## At 41363d4

The same method. The host withheld 28 and 14 CPU seconds from the first pair, and under 1 from each other run.

| | 15a9483 | 41363d4 |
|---|---|---|
| Check p99 at the worst site, ms | 2.66, 1.87, 2.08 | 2.08, 1.92, 2.02 |
| Write p50, ms | 524 | 524 |
| Thousands of writes a second, 1,500 in flight | 44.7, 50.5, 46.8 | 49.2, 50.7, 50.7 |
| µs of CPU a write | 75, 55, 61 | 62, 57, 57 |

## A store of real size

```sh
go test -tags long ./internal/testing/e2e -timeout 30m -run TestLargeStoreKeepsEveryKey -card-size 2048 -card-duration 10m
```

At 5649869, three voters and an edge site with 1.1 million cards of 2 KB answered 68 million checked reads beside 6.8 million overwrites, deletes and expiring writes.
After a rolling restart, a crash of all nodes and a replaced disk, every key was right at every site.
It also passed at b7ed943, with 58 million checked reads.

## At 56898eb6, against b1d367f

The same method. This commit has deadlines from arrival, the site lease, the admission queue, the exclusion of slow holders and hashes, and `*:freeze` is urgent. No request failed.
The costs of the single changes were not separated, because their sum is within the range of the runs, apart from the voters' memory.

| | b1d367f | 56898eb6 |
|---|---|---|
| Check p99 at the worst site, ms | 2.14, 1.94, 1.97 | 1.92, 1.98, 1.94 |
| Write p50; p99, ms | 524; 614 | 524; 614 |
| Cores of the median voter | 0.452, 0.445, 0.437 | 0.453, 0.421, 0.448 |
| Its resident MB | 486, 483, 465 | 525, 529, 529 |
| Thousands of writes a second, 1,500 in flight | 48.7, 51.2, 46.2 | 47.6, 50.3, 50.8 |
| µs of CPU a write | 72, 59, 65 | 62, 66, 60 |

## At ca5851c2, against ef148fdb

The same method, with runs of 20 s. This commit has write sequences, deduplication records, the two quorums of user confirmation and the asynchronous reads of a stalled disk.
The fixes were timed together, and not one at a time. The sharing of memory between keyspaces and the wider compression came later, and are not in these runs.

| | ef148fdb | ca5851c2 |
|---|---|---|
| Check p99 at the worst site, ms | 2.18, 1.97, 1.86 | 2.53, 2.27, 2.00 |
| Its p99.9, ms | 3.55, 3.90, 3.55 | 13.95, 3.68, 3.68 |
| Write p50; p99, ms | 524; 614 | 524; 614 |
| Cores of the median voter | 0.460 to 0.471 | 0.479 to 0.495 |
| Cores of the median non-voter | 0.110 to 0.129 | 0.118 to 0.120 |
| Thousands of writes a second, 1,500 in flight | 32.1, 38.0, 43.8 | 42.8, 39.5, 38.9 |
| µs of CPU a write | 76, 77, 65 | 71, 73, 76 |

The check's p99 is higher in each pair, and a voter takes about 4% more CPU. At the earlier commit 3e524eb7 the p99 was 2.18, 1.98 and 1.98 ms, against 2.46, 1.90 and 1.92. The cause of the difference is not traced.

## At 06479316, against ef148fdb

The same method, with runs of 15 s. This commit has the window of bulk mode, refusals on the event loop, the parity budget and the new rules of exclusion. The machine's host was busy:
its CPUs waited 2 to 308 s in a run of about a minute, so these runs can show only a large change. No request failed.

| In the order of the runs | ef148fdb | 06479316 |
|---|---|---|
| Seconds that the CPUs waited for the host | 152, 2, 308 | 235, 63, 264 |
| Check p99 at the worst site, ms | 166, 2.24, 66.6 | 50.2, 13.4, 31.2 |
| Write p50; p99, ms | 541, 524, 541; 655, 614, 639 | 557, 557, 565; 705, 705, 713 |
| Cores of the median voter | 0.58, 0.50, 0.66 | 0.53, 0.46, 0.55 |
| Thousands of writes a second, 1,500 in flight | 43.9, 44.2, 29.6 | 30.8, 64.3, 37.6 |

## At e01d0851, against ef148fdb

The same method, with runs of 15 s, and the fault suite's `n-crash,v-crash` after each. This commit adds the history of expirations at every voter, and the Go client's refusal of an overload, which `--direct` bypasses. The fixes were timed together.
No request failed.

| In the order of the runs | ef148fdb | e01d0851 |
|---|---|---|
| Seconds that the CPUs waited for the host | 90, 29, 8 | 50, 16, 2 |
| Check p99 at the worst site, ms | 35.3, 2.40, 2.34 | 1.84, 1.97, 2.02 |
| Write p50; p99, ms | 532, 524, 524; 614 | 549, 549, 557; 688, 696, 705 |
| Last old value of a freeze, p50; p99, ms | 236, 233, 233; 318, 316, 317 | 233, 236, 236; 317, 313, 311 |
| Cores of the median voter | 0.52, 0.54, 0.53 | 0.42, 0.43, 0.43 |
| Thousands of writes a second, 1,500 in flight | 43.6, 37.2, 44.9 | 49.9, 59.5, 61.6 |
| µs of CPU a write | 72, 82, 68 | 78, 73, 70 |
| A non-voter's crash: slowest write; check, ms | 941, 926; 30, 28. The third was not recorded | 937, 921, 940; 9, 11, 29 |
| A voter's crash: the same | 1,270, 1,229, 1,256; 293, 37, 319 | 1,301, 1,235, 1,141; 36, 111, 94 |
