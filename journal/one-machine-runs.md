# Runs on one machine against the earlier versions

Postponed visibility (rule R9), the new write admission and the changes to recovery each have a cost elsewhere. These runs
compare their sum with 5fa2a26 and 35cd99b. They do not separate the changes.

Each section used a fresh 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. The two
versions ran alternately. Every run is listed, in order. Latencies are in ms. Steal is the time that all virtual CPUs
together waited for the host during a run. The default range count is 1,024 at 5fa2a26, and 512 in the newer commits.

## Without a fault

```sh
SERVER=./leasekv scripts/measure.sh '--topology world40' '--size stripe --keys 15000 --warm-up 7s --duration 60s' '--scale 0.25'
```

`BENCH` named a wrapper that removes `--summary`, because only the full report has the WAN bytes per write.
No request failed, and no reply was wrong.

| 30,000 reads/s, 600 writes/s | 5fa2a26 | e93adfc |
|---|---|---|
| Check p99, highest of any site | 2.11, 1.98, 1.86 | 2.02, 1.87, 2.08 |
| Check p99.9, likewise | 3.78, 3.49, 3.42 | 3.74, 3.68, 3.74 |
| Hot card p99, likewise | 3.42, 3.46, 3.39 | 3.49, 3.55, 3.62 |
| Generator lateness p99 | 0.59, 0.48, 0.48 | 0.53, 0.46, 0.52 |
| Write p50 | 471, 467, 467 | 520, 516, 520 |
| Write p99 | 573, 557, 549 | 606, 598, 606 |
| WAN bytes per write | 98,248; 97,495; 97,468 | 97,189; 97,254; 97,257 |
| The same over 40 x 2,048 | 1.20, 1.19, 1.19 | 1.19, 1.19, 1.19 |
| Cores, median non-voter | 0.109, 0.097, 0.097 | 0.104, 0.096, 0.107 |
| Cores, median voter | 0.39, 0.35, 0.35 | 0.42, 0.39, 0.43 |
| MB/s sent by the busiest voter | 23.1, 20.4, 20.4 | 12.5, 13.2, 13.2 |
| Resident MB, median non-voter | 139, 127, 128 | 171, 171, 171 |
| Steal, s | 12, 0.5, 0.5 | 0.9, 0.6, 0.7 |

The check p99 is unchanged, and misses the goal of 2 ms in two of three runs. A write takes 50 ms longer.

## Faults

The same cluster and load ran for 72 s. `leasekv fault` injected five faults of 4 s each, 14 s apart, in the order of the table.
The three runs faulted sydney and london, johannesburg and singapore, and frankfurt and ashburn. The figures are those of
the other 38 sites, from `leasekv bench --json` with one `--fault` interval of 14 s for each fault and its repair.
No request failed at those sites, and no reply was wrong.

| | Slowest check, 5fa2a26 | a134221 | Slowest write, 5fa2a26 | a134221 |
|---|---|---|---|---|
| Non-voter crash | 431, 379, 276 | 62, 40, 27 | 899, 839, 764 | 1059, 1011, 945 |
| Non-voter pause | 414, 371, 265 | 103, 31, 75 | 917, 870, 787 | 1059, 1004, 937 |
| Voter crash | 413, 403, 297 | 546, 392, 163 | 1211, 1202, 1235 | 1222, 1214, 1181 |
| Voter pause | 370, 534, 416 | 239, 142, 376 | 1264, 1222, 1157 | 1223, 1195, 1238 |
| Voter partition | 380, 521, 242 | 90, 87, 45 | 1005, 1188, 1283 | 1272, 1444, 1287 |

| Check p99.9 of the interval, at the site with the highest p99 | 5fa2a26 | a134221 |
|---|---|---|
| Non-voter crash | 360, 328, 180 | 4.6, 3.6, 5.6 |
| Non-voter pause | 406, 328, 180 | 74, 3.8, 4.6 |
| Voter crash | 123, 262, 148 | 10, 29, 107 |
| Voter pause | 229, 393, 262 | 49, 27, 37 |
| Voter partition | 180, 360, 197 | 27, 14, 15 |

| All 72 s | 5fa2a26 | a134221 |
|---|---|---|
| Check p99, highest of any site | 3.7, 81, 3.0 | 5.1, 2.7, 2.7 |
| Check p99.9, likewise | 328, 373, 215 | 65, 17, 17 |
| Write p50, all 40 sites | 573, 573, 573 | 532, 532, 532 |
| Steal, s | 88, 135, 25 | 60, 16, 62 |

Writes meet their goals of 1,200 ms for a non-voter's fault and 1,500 for a voter's. The goals for the slowest check are 60 and
150 ms. A voter's partition meets that, but its crash or pause misses it in five of six episodes, always at the onset.
Three of six non-voter episodes miss it. The 103 ms came 7 s after the node resumed, in a run whose generator was up to 59 ms late.
Reads of keys without writes were not measured separately.

## Start and restart

40 sites with 4,096 ranges, `GOMAXPROCS=2` and data on tmpfs. Under 750 checks/s and 60 writes/s, all nodes got `SIGKILL` and
started again. The second time, their runtime directories were emptied too, as by a reboot. None of the 32 marker keys
written before each crash was lost.

| Seconds until all nodes are ready | 35cd99b | a399e26 |
|---|---|---|
| Bootstrap | 4.1, 3.5, 3.5, 3.5, 3.5 | 3.2, 3.2, 3.2, 3.6, 3.1 |
| Crash | 4.5, 4.2, 4.3, 8.3, 8.3 | 4.5, 4.6, 4.1, 4.5, 4.6 |
| Reboot | 5.2, 5.1, 5.2, 5.2, 5.1 | 5.0, 5.7, 5.0, 5.2, 5.0 |

A restart costs a voter 3.0 to 4.0 CPU seconds. At 35cd99b it cost 2.7 to 3.3, and 5.3 and 4.3 in the two slow runs.
The nodes had all 32 cores, so these runs say nothing about a restart that is short of CPU.

## Write throughput and idle cost

Three voters with 8 CPUs each, no WAN delay, data on tmpfs. A closed-loop client on the other 8 CPUs sent 2 KB `SET`s of
200,000 keys for 15 s, of which the last 10 count. Then `scripts/measure.sh '--topology world40' ''` measured the idle cost.
**Only the third pair of runs had a quiet host.**

| | 5fa2a26 | 5fe0ee4 |
|---|---|---|
| Steal, s | 267, 70, 2.9 | 134, 37, 0.3 |
| 1,500 in flight: writes/s | 3,393; 5,643; 7,837 | 8,527; 10,737; 14,120 |
| CPU µs per write, median voter | 290, 178, 141 | 180, 135, 109 |
| 12,000 in flight: writes/s | 4,269; 3,760; 6,312 | 8,903; 4,783; 14,217 |
| CPU µs per write, median voter | 258, 259, 160 | 154, 240, 96 |
| Refused writes | 17,845; 13,127; 2,938 | 7, 25, 39 |
| Idle non-voter, % of a core | 2.85, 3.68, 1.80 | 4.44, 2.43, 2.53 |
| Idle voter, % of a core | 15.6, 19.2, 9.3 | 21.5, 12.5, 12.7 |
| Idle non-voter, kB/s sent | 11.5, 11.4, 11.4 | 12.5, 12.6, 12.3 |
| Idle voter, kB/s sent | 124, 125, 123 | 127, 126, 126 |

The goals of about 60,000 writes/s, which is twice etcd's rate, and of 60 µs a write are missed. etcd was not run again.
The voters of 5fe0ee4 used only 1.1 to 1.6 of their 8 cores, and the rate was not steady: in the quiet run it rose for 8 to 10 s
to 19,000-21,000, then fell to 9,000-13,000. With 12,000 in flight, every run of 5fe0ee4 completed under 1,000 writes/s
from second 2 to second 4. The cause was not investigated. These runs predate the changes to the write rate in c3c38b2 and 53275ac.

In the quiet pair, idle CPU is about 40% higher than at 5fa2a26, and within the goal of 3% for a non-voter.

The write runs were repeated with those two changes, on a host with under 1 s of steal in every run:

| | 5fa2a26 | 1fb394a |
|---|---|---|
| 1,500 in flight: writes/s | 4,752; 7,563; 8,930 | 11,258; 14,680; 15,818 |
| CPU µs per write, median voter | 221, 162, 141 | 124, 108, 95 |
| Elections at the first voter | 0, 78, 0 | 699, 0, 0 |
| 12,000 in flight: writes/s | 5,758; 7,530; 6,595 | 12,874; 14,880; 12,800 |
| CPU µs per write, median voter | 185, 144, 169 | 103, 95, 110 |
| Refused writes | 8,263; 2,514; 2,449 | 1, 26, 0 |

The median rate is almost twice that of 5fa2a26. Both goals are still missed, and the stall from second 2 to second 4 remains.
