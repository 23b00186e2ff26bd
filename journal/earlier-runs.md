# Runs up to 5fa2a26

These predate postponement and the present admission controller. [peak.md](peak.md) and
[one-machine-runs.md](one-machine-runs.md) have the later runs.

Unless a section says otherwise, all nodes and the load generator share one 32-core AMD EPYC virtual machine with 125 GiB,
with emulated round trips of 20 to 300 ms, 4,096 ranges, default settings and non-voter data on tmpfs. A run measures 5 to
10 s, with little steal. Times are in ms, checks are those of the worst site, and a range covers three runs.
Every latency includes the generator's own lateness. `baseline` is the tag of the version with plain quorum leases.

Rows marked "TCP" were measured before datagrams became the default, with `lease_transport = "tcp"` in effect.

## Reads and writes

```sh
scripts/measure.sh '--topology world40 --ranges 4096' '--size stripe --keys 15000 --warm-up 7s --duration 60s' '--scale 0.25'
scripts/measure.sh '--topology world40 --ranges 4096' '--size stripe --warm-up 7s --duration 10s' '--scale 0.5' '' '--reads 200000 --writes 2400'
scripts/measure.sh '--topology world8 --nodes-per-site 2 --ranges 4096 --tls' '--size small --duration 10s' '' '--multiplex'
```

| Cluster | Reads/s, writes/s | Check p99 | p99.9 | Lateness p99 | Write p50 | Write p99 |
|---|---|---|---|---|---|---|
| world40, 15,000 keys, `baseline` | 30,000, 600 | 315-319 | 322-324 | 0.5-0.6 | 365 | 451-455 |
| The same, 5fa2a26, 30 s | 30,000, 600 | **2.0-2.2** | 3.5-3.8 | 0.5-0.6 | 467-492 | 549-598 |
| The same for 60 s, on a noisy host | 30,000, 600 | 2.4-3.0 | 3.6-7.6 | 0.7-1.0 | 471-487 | 557-590 |
| The same with a tenth of the paths 10% asymmetric (`dev --asymmetry-seed` 1 to 3) | 30,000, 600 | 2.9-3.2 | 4.7-5.2 | 0.8-0.9 | 471 | 557-573 |
| world40, 15,000 keys, `visibility.mode = "none"`, TCP | 30,000, 600 | 311-324 | 321-332 | 0.5 | 365 | 451-455 |
| world40, 150,000 keys, TCP | 60,000, 1,200 | 2.1-2.5 | 4.2-6.6 | 0.7-0.8 | 459-479 | 549-582 |
| world40, 150,000 keys | 120,000, 2,400 | 3.2-3.4 | 6.3-8.3 | 0.7-0.9 | 467-471 | 557-565 |
| The same, TCP | 200,000, 2,400 | 2.9-4.2 | 12-15 | 0.7-1.2 | 459-479 | 549-582 |
| world8, 2 nodes a site, TLS, 300,000 keys | 60,000, 1,200 | **1.5-1.7** | 2.8-2.9 | 0.6-0.7 | 459-508 | 565-664 |
| The same, all reads of a node on one connection, TCP | 60,000, 1,200 | 1.9-2.0 | 3.1-3.7 | 0.7 | 438-463 | 520-565 |

![Latency against the baseline](../docs/images/against-baseline.svg)
![Check latency against load](../docs/images/latency-by-load.svg)

Both plots show TCP. The goal for reads is a p99 of 2 ms and a p99.9 of 5 ms. On world40 the p99 is missed. Only the three rows of the
5fa2a26 include the [clock witness](clock-witness.md#latency), which adds about 0.4 ms to it, and 0.5 ms more with asymmetric paths.
About 2% of checks wait for the clock bound, and with 40 nodes on one machine the generator alone is almost 1 ms late. At 120,000 the hot
card's p99 is 3.4-4.4; on world8 it is 2.4-2.6. The floor for a write is 300 ms, and the goal a p50 of 475. Over all 14 runs of that version its median is 471,
and five miss the goal, because a leader's [lead](clock-witness.md#latency) can stay raised for a minute or more.

| Added to the first command, TCP | Check p99 | Write p50 |
|---|---|---|
| `--distribution uniform` | 1.3-1.8 | 467-475 |
| `--locality 0.8` | 1.9-2.0 | 471-487 |
| `--busy-site tokyo` | 1.7-1.9 | 471-479 |
| `--values small` | 1.8-2.1 | 475-479 |
| `--values mixed` | 1.9-2.0 | 467-471 |
| `--hot-writes 1000` | 2.1-2.4; hot card 2.9-4.6 | 483 |
| `--hot-writes 1000 --hot-command incrby` | 1.7-2.1; hot card 2.9-3.5 | 479-483 |
| `--hot-writes 4000 --writes 200`, one run after a ramp of 10 s | 3.7 | 557 |

## Faults

`go run ./cmd/faultsuite --topology world40 --keys 15000 --non-voter-dir /dev/shm --scenarios n-partition,v-crash --fault-duration 48s`.
No request failed at an untouched site. [guarantees.md](../docs/guarantees.md) has the other faults.

| At the untouched sites | Check p99 | Slowest write | Slowest read of a key without writes |
|---|---|---|---|
| Partition of a non-voter site, TCP, two runs | 1.7, 2.0 | 802, 1,037 | 9, 11 |
| Crash and return of a voter site | 2.0-4.0 | 1,200-1,233 | 8-15 |

With the default fault of 3 s, `--seed` 1 to 3, and `--scenarios n-crash,n-partition,v-crash,v-partition,vv-crash,vv-partition`:

| Slowest write at the untouched sites | Crash | Partition | Goal |
|---|---|---|---|
| A non-voter site | 798-880 | 834-885 | 1,200 |
| A voter site | 1,175-1,325 | 1,243-1,292 | 1,500 |
| Two voter sites | 1,293-1,543 | 1,300-1,442 | 2,001 |

In four of the six episodes with two voter sites, 1 to 19 reads of keys without writes waited, for up to 399 ms.

## Overload

The first two rows are world40 at 30,000 reads/s, with 15,000 and 150,000 keys. The last two used TCP. The third is world8 with 2 nodes a site
and `--gomaxprocs 4`, at 60,000 reads/s with `--keys 3000000 --values small` and 1.2% steal.

| Added load | Accepted writes/s | Refused | Check p99 meanwhile, all sites | Lateness p99 | Ordinary writes | Peak memory |
|---|---|---|---|---|---|---|
| 12,000 writes/s for 10 s (`--overload 20`) | 2,684-3,512 | 79,325-87,609 | 3.3, 3.3 and, with steal, 6.1 | 1.3-2.1 | None failed; p99 1.4-1.6 s; normal after 2-3 s | 871 MB (TCP) |
| A non-voter refills an empty disk, 309 MB in 3 s, one run | | | 2.6 (worst other site, 24 s) | 0.6 | Slowest 824 ms | |
| `--mass-freeze 1000000`, one run | 8,845, for 113 s | 0 | 4.6 | 2.5 | None failed; p99 532 ms | 705 MB |

No check failed at a running node. With TCP and two cores per node, world40 sustains 3,500 writes/s of 2 KB and accepts 3,800 of 6,000; with
`--gomaxprocs 4` it accepts 4,700 to 5,200. The leaders' pacing sets that limit, while the voters use 1.0 and 1.4 cores.

## Cost

| | Non-voter | Voter |
|---|---|---|
| Idle CPU, 64 / 16,384 ranges (`scripts/measure.sh '--topology world40 --ranges N' ''`) | 1.5-1.9% / 1.7% of a core | 9.1-11.3% / 9.6-10.2% |
| Idle kB sent per second, 64 / 16,384 ranges | 11.8-12.1 / 12.2-12.6 | 97 / 98-102 |
| Cores at 30,000 reads/s and 600 writes/s; `baseline` | 0.11-0.12; 0.14-0.15 | 0.38-0.43; 0.48-0.55 |
| Cores at 120,000 reads/s and 2,400 writes/s; with TCP | 0.26; 0.22-0.29 | 0.80-0.82; 0.66-0.81 |
| Cores at `--reads 120 --writes 2400` | 0.13, or 52-54 µs a write | 0.69-0.71 |
| The same with TCP | 0.11-0.12, or 44-50 µs a write | 0.58-0.63 |

One of the three runs with 16,384 ranges is left out of these rows: a non-voter used 3.4% and sent 31 kB/s. Its start-up had probably
not ended; on a busy machine that took about a minute, with repeated elections.

These include the WAN emulator. The roofline, from the measured cost of system calls and an append-only file, puts a node with
2,400 writes/s and 3,000 reads/s at 0.2 to 0.4 core, and at 0.4 to 0.75 with Pebble as its store. The goal of 20 µs a write is
missed. The store takes a quarter of the time, and the engine a little more. The rest is the Go scheduler, the sockets and the emulator.

A write costs 1.21 copies of 2 KB for each of 40 sites at 600 writes/s, with leases and parity, counted at the sockets; the goal is 1.2. With TCP
and no clock witness it was 1.07, as at `baseline`.

## Separate machines

Virtual machines with TLS, chrony and emulated world40 delays; [bench.md](../docs/bench.md) has the scripts. Voters have four
cores. A non-voter shares its cores with its load generator and with the process that tunnels the virtual
network. The machines differ by a factor of two in speed, and some have over 20% steal.

**1,000 machines carried the full load without a wrong answer, at the same cost per node as 40. The 5 ms goal for reads
is missed at the worst site at every size.** One core is too few for a non-voter: from 200 machines on, some requests fail without any fault.

### The version with datagrams

| One run each | 40 machines, two-core non-voters, 180 s | 200 machines, one-core non-voters, 140 s |
|---|---|---|
| Successful reads/s, writes/s, faults included | 116,600; 2,337 | 595,062; 11,915 |
| Failed checks and writes before the first fault | 0 and 0 in 98 s | 6,253 (0.05%) and 180 in 58 s |
| Check p50 / p99 / p99.9 in that time, worst site | 1.4 / 20 / 53, with 29% steal | 0.5 / failed (1.2%) |
| Check p99 of the whole run, outside the faulted sites | Median site 2.9; 31 of 36 below 5 | Median site 35 |
| Write p50 / p99 | 516 / 1,130 | 664 / 1,147 |
| Cores, median and busiest: non-voter; voter | 0.27, 0.34; 1.04, 1.15 | 0.24, 0.34; 0.98, 1.18 |
| MB/s, median and busiest: into a non-voter; out of a voter | 5.2, 5.4; 36, 70 | 5.2, 7.8; 37, 80 |
| Slowest write elsewhere: no fault | 699 | 4,115 |
| Crash of a machine; pause | 793; 727 | 4,042; 8,795 |
| Partition of a non-voter site; of a voter site | 1,196; 1,372 | 1,917; 2,182 |
| Violations; keys read back | 0; 262,021 | 0; 880,790 |

On 40 machines no request failed outside a faulted site. On 200, nearly all such failures were at four machines with under 25% idle time.

### Up to 1,000 one-core machines

These runs used TCP, and predate two changes: a faster failover, and admission that one congested voter no longer lowers.

| | 40 machines, four runs of 160 s | 200 machines, 180 s | 1,000 machines, 330 s |
|---|---|---|---|
| Keys | 150,000 | 2 million | 10 million, loaded in 115 s |
| Successful reads/s, writes/s, faults included | 116,200-116,500; 2,332-2,335 | 597,016; 11,929 | 2,992,384; 59,543 |
| Time before the first fault | 58 s | 70 s | 200 s |
| Failed checks and writes in that time | 0 and 0; 0 and 8; 48 and 11; 13,106 and 188 | 20 and 238 | 145,185 (0.07%) and 67,006 (0.56%) |
| Check p50 / p99 / p99.9 in that time, worst site | 0.5 / 49 / 106; 3.8 / 459 / 655; 7.2 / 852 / 1,311; one site failed | 0.5 / 115 / 360 | 0.8 / failed (2.8%); the next site 0.45 / 106 / 786 |
| Check p50, all sites; p99, median site | 0.33-0.36; 20-28 | 0.44; 43 | 0.44; 25 |
| Write p50 / p99 | 598-737 / 1,180-1,868 | 655 / 1,442 | 590 / 1,966 |
| Non-voter cores, median; busiest | 0.21-0.23; 0.31 | 0.23; 0.31 | 0.23; 0.35 |
| Non-voter MB/s in, median; busiest | 4.9; 5.6 | 4.9; 6.1 | 4.6; 11.6 |
| Voter cores, median; busiest | 0.81-0.87; 1.04 | 0.81; 1.04 | 0.82; 1.05 |
| Voter MB/s out, median; busiest | 28-43; 73 | 37; 80 | 34; 89 |
| Slowest write elsewhere: no fault | 974-4,156 | 1,735 | 4,193 without the worst site |
| Loss of a machine | 794-1,825 (crash) | 1,860 (power) | 6,632 (power) |
| Pause of a machine for 8 s | 1,041-3,382 | 3,045 | 4,855 |
| Partition of a non-voter site | 1,288-1,874 | 1,974 | 4,330 |
| Partition of a voter site | 1,150-1,822 | 4,078 | 3,878 |
| The site that lost power: check p99; failed checks | | 1,835; 0 | 131; 0 |
| Violations; keys read back | 0 | 0; 1.2 million | 0; 9.7 million |

![Latency on 1,000 machines through four faults](../docs/images/machines-1000.svg)

What limits these runs:

- **One core.** At 1,000 machines the median machine has a check p99 of 9.5 ms as a non-voter, and 4.8 ms as a voter.
  The worst site's failures come mostly from one machine with 26% steal and no idle time. The slowest writes occur
  without faults too, so that column does not measure the failover.
- **Hot ranges beside a saturated machine.** Node *n* of every site holds the same ranges. Two of these 25 groups had
  97% of the failed writes outside the partitioned sites. Each takes 1.3 to 1.4 times the mean write rate and has machines with
  under 20% idle time. Most such writes were refused with `TRYAGAIN`. On one machine, a voter that is short of CPU had that effect, and no longer has.
- **The virtual network.** Its tunnel takes the core in a burst every 2 s. The 40-machine runs shared one network of 205
  machines. In a network of their own, and without the two slowest, 38 machines had no failure in 90 s, a check p99 of 3.5 ms at
  the median non-voter, 13.4 ms at the worst and 4.7 ms over all checks, and a write p50 of 541 ms.

With `copies_per_site = 2`, 200 machines served 597,397 reads/s and 11,891 writes/s for 46 s. A non-voter needed 0.31 core
and 9.6 MB/s, which is too much for one core: 0.11% of checks and 0.56% of writes failed, and check p99 was 100 ms. The
site that lost a machine failed no check. Voters with two cores were saturated at 40 machines, and half of the writes failed.

### Data larger than memory

[storage.md](../docs/storage.md) has the run with ten times the memory. With 15.4 GB on each of three voters with 4 GiB, 3,000
uniform reads/s and 2,400 writes/s a node, and no WAN delay:

| | Four cores | One core |
|---|---|---|
| Load time | 614 s | 1,717 s |
| Check p99 | 0.9-4.3; a third node had 53% steal and failed 1.4-3% | The core is full: 9% of checks and 73% of writes failed |
| Disk over live data | 1.07 | 1.07 |
| Peak resident memory, of a limit of 2 GiB | 1.5 GiB | 1.4 GiB |
| Restart with a cold page cache | 2.3 s | 12 s |
| Rebuild of an empty node | 310 s; p99 1.8 and 7.9 at the other two | |

## Data larger than memory

With data ten times the memory ([commands](../docs/bench.md#data-larger-than-memory)), check p99 was 1.2 to 3.7 ms on machines with at most 4% CPU steal,
and up to 6.3 ms with 9%, at commit `17cfd94`.

## Fault runs before postponement

The runs of the fault suite have emulated delay, 30,000 reads and 600 writes a second, 15,000 keys, and non-voter data on tmpfs. Times are the
slowest write at the untouched sites, from its start. The tables predate postponement, which adds about 150 ms for a
non-voter's fault; [benchmarks.md](../docs/benchmarks.md#faults) has runs with it.

**One fault at a time,** on world40, one run of each scenario. No request failed at an untouched site.

| Fault | Non-voter site (target 1,200 ms) | Voter site (1,500 ms) |
|---|---|---|
| Crash; pause | 839; 835 | 1,271; 1,260 |
| Partition; cut outbound; cut inbound | 889; 896; 905 | 1,258; 1,069; 1,281 |
| Cut from two voters; from three | 959; 830 | 858; 1,283 |
| 200 ms slower; 800 ms slower; flapping | 755; 846; 834 | 953; 1,270; 1,148 |
| Return with an empty disk; with an old one | 838; 845 | 1,171; 1,183 |
| Full disk; slow, stalled or hung disk | 865; 564 to 677 | 1,204; 779 to 950 |

**Thirty minutes of random, overlapping faults** on each topology. world40 had 20 CPUs and world8 had 6. Each history has
18 million checks and 1.1 million writes. There was no violation, no failed check at an untouched site, no unexpected exit and
no failure to recover. The slowest answer took 3.9 s.

| Topology | Voter sites faulted | Episodes | Median, maximum | Target | Episodes over it | Failed writes |
|---|---|---|---|---|---|---|
| world40 | 0 | 41 | 862 ms, 1,147 ms | 1,200 ms | 0 | 0 |
| world40 | 1 | 47 | 1,160 ms, 1,546 ms | 1,500 ms | 1 | 0 |
| world40 | 2 | 54 | 1,286 ms, 2,058 ms | 2,001 ms | 1, with over 15% CPU steal | 0 |
| world8 | 0 | 47 | 884 ms, 2,023 ms | 1,200 ms | 3 | 4 |
| world8 | 1 | 37 | 1,173 ms, 1,561 ms | 1,500 ms | 2 | 0 |
| world8 | 2 | 42 | 1,292 ms, 1,947 ms | 2,001 ms | 0 | 5 |

[The journal](fault-testing.md) has each kind of fault, and what is known of each miss.

**A second checker,** written independently from the promises, recorded 7.8 million operations, a third of them final read-backs, through 154 episodes on
world8, with and without TLS. It found no wrong answer and no lost write. The slowest single write took 1,753 ms, or 2,431 ms
when two voters failed one after the other during a bulk load. Twenty writes were refused during bulk loads. It ran before the
[fixes](fault-testing.md#reads-of-keys-without-writes) for its other findings: five writes refused with two failed voters, and reads of unwritten keys of up to 456 ms.

**A third checker,** also independent, aims at restored disks, `recover`, postponement, membership changes and wrong clocks.
[The journal](promise-check.md) has its runs and the defects that it found, all fixed.

**The simulator** can charge nothing for CPU, and then shows the protocol's own time. At commit `eb381bc`:

| world8, 300 seeds from 10,001 on | 0 voter sites | 1 | 2 | 2, the second during the election |
|---|---|---|---|---|
| Episodes, none with a failed write | 290 | 294 | 316 | 900 |
| Median, maximum | 836 ms, 1,072 ms | 1,105 ms, 1,495 ms | 1,226 ms, 2,124 ms | 1,236 ms, 2,002 ms |

One episode in each of the last two columns exceeds 2,001 ms from the write's start. None does from the last fault that began during the write.

## Real packets, at 5fa2a26 or earlier

world8 with 2 nodes a site, TLS, 1,024 ranges and 30,000 keys, at 60,000 reads/s on 20 CPUs. Each site is a network namespace behind a
forwarder that delays and drops IP packets, with an MTU of 1,500. The generator was 0.2-0.7 ms late, and no request failed.

| Path | Check p99 | p99.9 | Write p50 | Write p99 | WAN bytes per write |
|---|---|---|---|---|---|
| No loss | **1.5-1.8** | 2.7-3.0 | 442 | 524 | 19,200 |
| The first 12 s of 1% loss | 1.9-2.0 | 45-104 | 451-475 | 541-623 | 23,700 |
| 1% loss afterwards | **1.7-1.9** | 2.9-3.7 | 455 | 541-549 | 25,300 |
| 5% loss | 1.7-1.9 | 3.2-81 | 479-487 | 582-639 | 27,700 |
| 1% loss and 0-50 ms added to each packet, one run on 12 CPUs | 3.6 | 16 | 582 | 713 | |
| No loss, TCP, on 12 CPUs | 2.9-516 | 97-975 | 565-582 | 860-1,163 | |

| 40 machines, real round trip of 120 ms, MTU 1,500, 120,000 reads/s | Failed checks | Check p99 | Write p50 / p99 |
|---|---|---|---|
| No loss, two clusters | 0 | 7.2; 9.5 | 360 / 406; 397 / 557 |
| The onset of 1% loss, one run | 0 | 10 | 471 / 549 |
| No loss, TCP, one run | 0 | 18 | 705 / 778 |

These voters had four cores and the non-voters two, with TLS and a stated clock bound of 2 ms. With eight busy loops on every voter,
36 to 49% of the checks failed, with either transport.
