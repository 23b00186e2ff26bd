# Figures of earlier versions

These tables were in docs/benchmarks.md until later runs replaced them, or until the code had changed too much for them to describe it. Most are of `b1d367f` or an earlier release.
The workload is the same. Times are in ms.

## The peak

3 million reads and 60,000 writes a second on 110 virtual machines of 8 cores: eight at each voter site and two at each other
site of world40, each with its own load generator. TLS, chrony, a million keys, default settings with `memory_limit = "8GiB"`,
and `net.core.rmem_max` and `wmem_max` of 16 MiB. [bench.md](../docs/bench.md) has the scripts; use `HOSTS_PER_VOTER_SITE=8`.

One run at commit 4b2b07f, with `--keys 1000002 --reads 3000000 --writes 60000 --duration 178s`. After two minutes, three
non-voters paused for 2 s each, and then `--overload 2` doubled the writes for 20 s. The journal has [earlier runs](peak.md),
one of them without a failed request, and [the causes of the misses](admission.md).

| | Measured | Goal |
|---|---|---|
| Failed checks; refused writes, in the first two minutes | 0; **1,610** of 7.2 million, all in seconds 4 to 12 | 0; 0 |
| Check p99 then, at the median site | 4.1 | 5 |
| At the three worst sites. The first two had a machine with 16% steal | **27, 25, 10.2** | 10 |
| Check p50; write p50, over the whole run | 0.31; **557** | Write 550 |
| Seconds after a pause until its site is normal | 1 to 3 | 5 |
| Failed checks at the three paused sites; elsewhere | 19,200, 10,386 and 4,744; 0 | |
| With twice the writes: failed checks; refused writes | 0; 19% | 0 checks |
| Check p99 then, at the median site; at the three worst | **5.6; 1,966, 328, 31** | 5; 10 |
| Seconds after the overload until writes are normal | 3 | |
| Cores, median and busiest: voter; non-voter | 1.8, 2.1; 2.1, 2.7 | |
| MB/s, median and busiest: out of a voter; into a non-voter | 138, 170; 71, 73 | |
| Resident GB, highest: voter; non-voter | 4.2; 5.1 | |

Each site had one copy, so a slow machine set its site's tail. Percentiles of intervals are up to 12.5% too high.

## The peak with two copies, at 7f1ea951

world40 with two copies at each site, on 110 virtual machines of 8 cores: eight at each voter site and two at each other site. Each ran a node, and a generator with the Go client.
10 million JSON card records, TLS, chrony, default settings with `memory_limit = "8GiB"`, and the kernel settings of [network.md](../docs/network.md). Each row is one run at commit 7f1ea951.
[bench.md](../docs/bench.md#separate-machines) has the scripts; use `HOSTS_PER_VOTER_SITE=8` and `--keys 10350000 --values cards`.

**The run missed the check limit, and requests failed at the peak.** The hosts were shared and busy: machines lost up to 68% of their CPU time to steal. The *control*, an `ECHO` on the path of the checks,
was over 2 ms at every site in every run. The *limit* is then the control's p99 plus 3 ms. [The journal](all-the-sites.md) has every site, and separates the store's faults from the machines'.

| Reads and writes a second | Failed checks | Failed writes | Check p99 (control p99): best site; median; worst | Sites within the limit | Write p50 | Cores of all nodes |
|---|---|---|---|---|---|---|
| The peak: 3 million and 60,000, for 50 s | **4.0%** | **0.57%** | **21** (16); **4,260** (3,950); **over 1% failed** | **6** of 40 | 1,065 | **283**; the goal is 220 |
| A tenth of it, for 30 s | 0 | 0 | 3.0 (2.7); 30 (28); **328** (131) | **28** | 647 | 134 |
| 300,000 and 120,000, for 30 s | **0.22%** | **21%** | **332** (10); **553** (116); **over 1% failed** | **0** | 3,047 | 312 |
| 1,000 nodes on the same machines with a million keys: a tenth of the peak, for 30 s | 0 | 0 | 4.5 (3.8); 32 (30); **1,917** (1,589) | **17** | 713 | 264 |

At the peak, 99% of the failed checks were at the 19 sites whose generators sent over a second late. Afterwards all 10 million keys were read back right.

Faults were injected at a third of the peak. The goal is that no request fails at the other sites, and that no write there takes over 1.2 s, or 1.5 s if a voter fails.
Even the first row misses it. [The causes](faults-at-all-sites.md) include two faults of the Go client, which were fixed after this run, and two [known issues](../docs/known-issues.md).

| Fault | At the other sites: failed checks; failed writes; slowest write | Failed checks at the site itself |
|---|---|---|
| None, 28 s | **9; 0; 6,891** | |
| One copy of a non-voter site paused for 8 s | **3,961; 32; 5,302** | **3,976** |
| Power loss of a voter's machine, for 10 s | **40,765; 306; 5,290** | 0 |
| One site stopped 30% of the time, and one 400 ms farther, for 15 s each | **5,302; 24; 8,291** | **55,876** |
| A voter site cut off for 10 s | **9,325; 9,057; 10,088** | 48,305 |

Through a pause, a power loss, a distant site and a partition at the full peak, 7% of the checks and of the writes failed. With 1,000 nodes, all were ready 21 s after their start,
`leasekv status` took 0.7 s, and `node remove` 36 s.

## Forty sites on one machine

All nodes and the generator share a 32-core AMD EPYC virtual machine, at 30,000 reads and 600 writes a second. Three runs;
[the journal](cost-of-fixes.md) compares them with the previous release.

```sh
scripts/measure.sh '--topology world40' '--direct --control 0 --size stripe --keys 15000 --warm-up 7s --duration 30s' '--scale 0.25'
```

| | Measured | Goal |
|---|---|---|
| Check p99, worst site | 1.92, 1.94, 1.98 | 2 |
| Check p99.9, worst site | 3.3-3.6 | 5 |
| Hot card p99 | 2.9-3.4 | 5 |
| Write p50; p99 | 524; 614 | 525; 650 |
| WAN bytes of a write, in copies of 2 KB for each of 40 sites | 1.18 | 1.2 |
| Idle non-voter, in percent of a core | 2.0-2.1 | 3 |

About 1% of checks wait for the clock bound. The floor for a write is 300 ms, and waiting for a majority's release (rule R9) adds 50 ms.

## Through the proxy

`scripts/compare-proxies.sh`: one site with two copies on a machine with 32 cores, of which the proxy has 8. Default flags; each cell covers three runs of 5 s.

| Checks a second | Check p99 | Goal | The proxy's CPU time for a check, in µs | Goal |
|---|---|---|---|---|
| 5,000, with one copy stopped 16% of the time | 1.5-1.7 | 2 | 145-152 | |
| 12,500 | 2.1-3.2 | | 118-122 | |
| 25,000 | **3.1-3.4** | 2 | **94-99** | 45 |

## Faults

Faults of 4 s and the return from them, on one machine as above, and in three runs on 45 machines at 300,000 reads and 6,000 writes a second. Those were two of
8 cores at each voter site and one of 4 at the others. The figures are those of the untouched sites, where no request failed.
The [fault suite](../docs/guarantees.md#the-fault-suite) measures other faults.

| | Slowest check: one machine | 45 machines | Goal | Slowest write: one machine | 45 machines | Goal |
|---|---|---|---|---|---|---|
| Non-voter crash | 16, 5, 23 | **144**, 24, 26 | 60 | Up to 1,086 | 794-830 | 1,200 |
| Non-voter pause | 23, 10, 6 | 45, 50, **73** | 60 | Up to 1,086 | 928-953 | 1,200 |
| Non-voter partition | | **77**, **733** | 60 | | 873, **1,483** | 1,200 |
| Voter crash | 61, 111, **195** | 40, 71, 40 | 150 | Up to 1,292 | 1,099-1,294 | 1,500 |
| Voter pause | 77, 79, 20 | 63, 67, 58 | 150 | Up to 1,292 | 1,177-1,223 | 1,500 |
| Partition of a voter site | 65, 97, 26 | 94, **676**, 81 | 150 | 1,155, 1,222 | 1,149-1,493 | 1,500 |

Each check that missed on 45 machines was at a machine with 17 to 66% steal at that time. The two longest were stalls of one such voter, which delayed other sites by up to 219 ms.

## Write throughput

`scripts/compare-writes.sh`: three voters with 8 CPUs each, no WAN delay, 2 KB values and data on tmpfs. Thousands of writes a second in three runs.
leasekv's slowest runs with 12,000 in flight had a contended host:

| | 1,500 in flight | 12,000 in flight | µs of CPU a write at a voter |
|---|---|---|---|
| leasekv | 48, 50, 51 | 69, 129, 152 | 42-67 |
| With 4,096 ranges | | 19, 90, 102 | 59-154 |
| With 2 CPUs each | | 21, 55, 59 | 25-60 |
| etcd 3.7.4 | 24, 38, 40 | 26, 34, 40 | 139-204 |

The goal of twice etcd's rate is missed at 1,500 in flight, where the lead limits it. At 10,000 writes a second, a write costs about 90 µs at a voter and 33 at a non-voter.

With one machine at each site of world40 (voters of 8 cores) and 500,000 reads a second, `shard_count = 2` carried 10,000 writes a second for a minute
and refused none. With one shard, the default there, two runs refused 1.5% and 7% in their first minute.

## Real networks and copies

One run each, on separate machines with TLS.

| | Measured | Goal |
|---|---|---|
| world40 on 40 machines, 1% real packet loss, MTU 1,500, 30,000 reads/s: check p99 at the median site; at the worst with under 14% steal; at the worst | 1.9; 4.7; **8.5** | 5 |
| Write p99 then; failed requests | 631; 0 | 1,000 |
| world8 on 8 machines, 30,000 reads/s: check p99 of the worst site alone; beside two imports; beside three backups | 3.8; **5.6**, 3.8; 3.1, 3.1, **5.1** | 5 |
| An empty node copies 5 GB, 128 ms from its nearest voter, under 20 MB/s of writes, to a disk of 180 MB/s | 157 MB/s | 150 |
| A crashed node with 20 million keys of 200 bytes and an empty page cache serves after, in three starts | 4.6-5.1 s | 10 s |

## Measured at 5fa2a26 or earlier

These have not been repeated. Unless a section says otherwise, they ran on one machine as above, with 4,096 ranges, and a range of figures covers three runs.
[The journal](earlier-runs.md) has more, among them 1,000 machines and data larger than memory.

### Against Valkey and etcd

`KEY_COUNT=50000 scripts/compare-reads.sh one-core low-rate`: one node, 2 KB values, the same client and CPUs, five
alternating rounds. Valkey 9.1.0 and etcd 3.4.16, which is from a separate run of three rounds. CPU in µs per command:

| | leasekv | Valkey | etcd |
|---|---|---|---|
| `GET`, one core | 15.0-16.7 | 13.8-15.9 | 153-193 |
| The same in pipelines of 16 | 2.3-3.0 | 1.9-2.9 | 164-194 |
| `GET` over TLS | 18.0-21.7 | 21.2-23.2 | |
| The same in pipelines of 16 | 3.9-4.2 | 5.1-5.3 | |
| `MGET` of three keys at 1,000/s, idle work included | 155-170 | 130-137 | |

`FIRST_CPU=16 CPU_COUNT=16 KEY_COUNT=50000 scripts/compare-reads.sh eight-cores`, on a second machine of the same kind,
in thousands of `GET`s a second:

| Eight cores | leasekv | Valkey, 8 I/O threads |
|---|---|---|
| No pipeline | 195, 269, 400 | 187, 318, 352 |
| Pipelines of 16 | 2,337, 2,319, 2,325 | 945, 822, 873 |
| TLS, no pipeline | 270, 295, 310 | 227, 291, 250 |
| TLS, pipelines of 16 | 1,845, 1,601, 1,404 | 876, 759, 650 |

Since then, on a busy machine, one core served 0.82 to 0.91 times Valkey's `GET`s per CPU-second, and 0.96 times in pipelines.
Without a pipeline three quarters of a `GET` is spent in the kernel, which limits eight cores to about 500,000 a second.

### Other operations

`go run ./scripts/breadth BINARY` times every command on four nodes at two sites 20 ms apart, which share four CPUs with
the client. One run; cells are the median latency and the CPU of all nodes, idle work included.

| | Usual size | Ten times that |
|---|---|---|
| `GET` of 2 KB; of an absent key | 0.18 ms, 24 µs; 0.15 ms, 21 µs | 0.28 ms, 36 µs |
| `MGET` of 3 keys | 0.19 ms, 27 µs | 0.70 ms, 83 µs |
| `GET` forwarded inside a site | 0.83 ms, 170 µs | 0.98 ms, 211 µs |
| `GET` of 100 KiB | 0.52 ms, 66 µs | 6.9 ms, 1,209 µs |
| `SET` of 2 KB; other writes are alike | 96 ms, 1.4 ms | 81 ms, 1.8 ms |
| `SET` of 100 KiB | 80 ms, 2.8 ms | 134 ms, 19 ms |
| `EXPIRE` of 100 KiB, which sends the value again | 96 ms, 2.8 ms | 128 ms, 11 ms |
| Bulk load of 10,000 keys, pipelines of 100 | 6,731 keys/s | 10,933 keys/s |
| Restart of a killed voter with 10,000 keys | 0.58 s | 0.91 s |
| Catch-up of an empty non-voter | 0.36 s | 1.01 s |

TLS between nodes raises a non-voter from 0.15-0.18 to 0.18-0.19 core at 1,200 writes/s, and a voter from 0.29-0.35 to 0.33-0.37.

## Around release `ef148fdb`

### Forty sites on one machine, before the hot grid

All nodes and the generator share a 32-core AMD EPYC virtual machine, at 30,000 reads and 600 writes a second. Each release ran three times, in turn with commit da151706.

```sh
scripts/measure.sh '--topology world40' '--direct --control 0 --size stripe --keys 15000 --warm-up 7s --duration 30s' '--scale 0.25'
```

| | Measured, in six runs | `b1d367f` | `35cd99b` | Goal |
|---|---|---|---|---|
| Check p99, worst site | **2.69, 2.08, 2.34; 2.46, 2.30, 2.11** | 2.46, 2.18, 2.08 | 1.89, 1.76, 1.54 | 2 |
| Check p99.9, worst site | 3.4-4.8 | 3.7-5.5 | 2.6-4.4 | 5 |
| Hot card p99 | 3.0-3.5 | 3.2-3.5 | 2.4-2.7 | 5 |
| Write p50; p99 | **524-532**; 614 | 524-532; 614 | 467-475; 549-582 | 525; 650 |
| Cores, median: voter; non-voter | 0.50-0.55; 0.12-0.15 | 0.48-0.51; 0.11-0.12 | 0.37-0.38; 0.10-0.11 | |
| Idle non-voter with one shard, in percent of a core | 2.5-2.6 | | | 3 |

At this load the check is no faster than that of `b1d367f`, and slower than that of the first release. On a busy host, its p99 was up to 12 ms.

About 1% of checks wait for the clock bound. The floor for a write is 300 ms, and waiting for a majority's release (rule R9) adds 50 ms.


### Freezes, before the hot grid

Three runs each on the same kind of machine, at 30,000 reads and 600 writes a second. The first command is at commit 6c69ff4e, and the second at 602387b8.

```sh
scripts/measure.sh '--topology world40' '--direct --control 0 --size stripe --keys 15000 --warm-up 55s --duration 30s --timed-freezes 5' '--scale 0.25'
scripts/measure.sh '--topology world8' '--direct --control 0 --size stripe --keys 300000 --values small --timed-freezes 5' \
  '--scale 0.25 --duration 12s --overload-start 4s --mass-freeze 100000'
```

| | Measured | Goal |
|---|---|---|
| [Last old value](../docs/freezes.md) on world40, p50; p99 | 233-236; 315-318 | 270; 350 |
| Reply to those freezes, p50 | 365-369 | |
| Check p99 in those runs, worst site | 1.95, 1.97, **2.27** | 2 |
| Check p99.9; slowest check. A check waits if its card is being frozen | 3.4-4.1; 95-106 | 5 |
| Freezing 100,000 cards on world8, in seconds | 2.7-2.9 | 3 |
| The same with [the example](../docs/freezes.md#many-cards), on an idle cluster; under load | **3.0-3.2; 3.4-3.8** | 3 |
| Check p99 in the worst second of the mass freeze, all sites, by `scripts/measure-mass-freeze.sh bench` | **3.1, 3.1, 4.6** | 2 |
| Last old value of single freezes in those runs, p50; p99 | 244-248; 307, 313, **380** | 270; 350 |


### Faults, before the hot grid

One node is killed and restarted, on one machine as above, in three runs that alternate with `b1d367f`. The figures are those of the untouched sites, where no request failed.
The [fault suite](../docs/fault-suite.md) has other faults, and [the peak](../docs/benchmarks.md#the-peak) has faults on separate machines.

```sh
go run ./cmd/faultsuite --topology world40 --ranges 512 --keys 15000 --scenarios n-crash,v-crash
```

| | Slowest check | `b1d367f` | Goal | Slowest write | `b1d367f` | Goal |
|---|---|---|---|---|---|---|
| A non-voter | 16, 13, 16 | 27, 27 | 60 | 946, 980, 901 | 937, 942 | 1,200 |
| A voter | 78, 45, 45 | 95, 113, 2,874 | 150 | 1,185, 1,175, 1,161 | 1,275, 1,296, 3,717 | 1,500 |

The runs of `b1d367f` met a busier host, so they are no evidence of a gain. One of its figures for a non-voter was not recorded.


### One edge node, before the hot grid

The tables of this section have three alternating runs on a virtual machine with 32 AMD EPYC cores, beside the previous release, Valkey 9.1.0 and etcd 3.7.4. Bold figures miss their goal.
[The journal](speed-limits.md) has the settings, and where the time goes.

`scripts/compare-edge.sh` sends 12,500 TLS checks a second to a non-voter while 30,000 writes a second arrive, and the same load to a Valkey replica, whose reads may be stale. Two clusters ran at once, unless stated.
The tables predate a [change of how the event loops wait](speed-limits.md#not-shown-to-be-at-a-limit). With it, the check p99 was **2.7 to 3.3 ms** in five quiet rounds, for 9% more CPU time.

| | leasekv | `b1d367f` | Valkey | Goal |
|---|---|---|---|---|
| Check p99 in ms | **4.9, 3.1, 3.6** | 7.0, 2.7, 3.5 | 0.37, 0.39, 0.33 | 1.5 |
| The same in four rounds with almost no steal | **4.3, 3.3, 4.0, 4.2** | 2.6, 2.6, 2.8, 2.8 | | 1.5 |
| The same with one cluster on the machine | **5.5, 5.7, 4.7** | 3.0, 2.6, 2.7 | | 1.5 |
| With `CLOCK_BOUND=100us` | **4.5, 5.5, 3.4** | 4.6, 2.4, 3.0 | | 1.5 x Valkey |
| Cores | **1.15, 1.04, 1.01** | 1.38, 1.26, 1.23 | 0.60, 0.63, 0.58 | 1.2 x Valkey |
| µs per check | **35.5, 35.6, 36.1** | 49, 51, 51 | 36, 36, 32 | 35 |
| With `VALUES=cards`, which are compressed | 44, 50, 48 | | | 55 |
| µs per applied write | **19, 20, 17** | 23, 19, 18 | 8.0, 8.6, 7.8 | 10 |
| With `VALUES=cards` | **14, 14, 13** | | | 10 |
| Write p50 in ms | 403, 403, 398 | 373, 372, 368 | | |

### Writes at a voter, before the hot grid

| | leasekv | `b1d367f` | etcd | Goal |
|---|---|---|---|---|
| Thousands of writes a second | **40, 43, 42** | 49, 49, 49 | 35, 35, 31 | 2 x etcd |
| µs per write at a voter that feeds seven sites | **163, 168, 177** | 145, 150, 156 | | 50 |
| The same at those sites | 30, 31, 33 | 26, 27, 27 | | |
