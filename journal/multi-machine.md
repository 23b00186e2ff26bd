# Runs on separate machines

One machine hides what a node does when it is short of CPU. These runs used world40 with emulated delay on 40 small VMs, TLS,
and chrony served by one node. Voters had two cores and the others one, shared with the load generator. The VMs' network
tunnel took about 0.6 core at a voter and 0.15 elsewhere. The VMs differed in speed by up to a factor of two, with up to 30%
steal. Later sections name their own sizes. Each row is one run at stripe load: 120,000 reads and 2,400 writes a second.

## What broke

| Commit | Ranges | Lease transport | Result |
|---|---|---|---|
| 8227c7d | 4,096 | TCP | The preload started an election storm: 137,000 to 299,000 elections a voter; 1 of 72,136 writes succeeded |
| 8b4527c | 256 | TCP | No storm, but 11% of writes refused; check p99 418 ms at the worst site |
| 8b4527c | 4,096 | TCP | Storm again: 0.4% of writes succeeded |
| 4304046 | 4,096 | TCP | No failure; write p50 639 ms, p99 778 ms; check p99 5 ms at the median non-voter, 102 ms at the worst, 17 to 36 ms at voters |
| 16e4027 | 4,096 | datagram | No write and 0.2% of checks succeeded |
| 2075a72 | 256 | datagram | The same |
| 2075a72 | 256 | TCP | The fault run below |

No run had a wrong reply, apart from absent keys after a preload that had not finished.

**The storm.** A voter that was busy for 200 ms counted as failed, which caused about a thousand elections, whose work caused the
next silence. It outlasted the load by up to a minute. Packet loss was the first guess, and wrong: there were no TCP timeouts. Write
windows at the origins, a longer silence timeout after a false alarm, slower elections and longer batches under CPU pressure ended it.

**Datagrams.** Each voter's kernel dropped 90,000 to 280,000 datagrams in a run because the socket buffer was full. The likely cause
is that one goroutine reads the socket and waits for the engine's lock for each message, where TCP gives each peer a turn.
The same binary and data carried the load over TCP. Datagrams did work on 8 sites at a tenth of the load.

**The read tail** seemed to follow the machine alone (but see "Four-core voters"). Where the node needed 0.18 core, check p99 was 2 to 3 ms; where the same work needed 0.27 to
0.31, it was 7 to 25 ms. `GOMAXPROCS=2` on one core changed nothing. Voter machines were 75 to 85% busy. The feed is spread unevenly:
the busiest voter sent 59 MB/s, and the median one 25.

## Faults at stripe load

Before the first fault, check p99 was 328 ms at the worst site, whose VM had 39% steal, and 37 ms at the worst voter site. Writes had a p50 of 672 ms.

| Fault | Slowest write elsewhere | Failed elsewhere | Worst check p99 elsewhere |
|---|---|---|---|
| Power loss of a non-voter | 976 ms | none | 123 ms |
| Pause of a non-voter for 5 s | 4,770 ms | 590 writes, 6,008 checks | failures at one voter site |
| Partition of a non-voter site | 3,852 ms | 6 writes | 426 ms |
| Partition of a voter site | 2,272 ms | none | 74 ms |

Three of these miss their targets. The failures at the voter site began when the paused machine resumed, and lasted 6 s.
The likely cause is that machine's backlog of 5,000 checks, forwarded to its nearest voter while it had no lease.

## Power loss

Eight sites, 1,024 ranges, 30,000 reads and 600 writes a second from a machine that stayed up. Unsynced writes were discarded at two
voters, and then at all five, each time once with the runtime directory kept and once with it emptied. The cluster recovered by itself
each time, and the history with its read-back of 64,463 keys had no violation. Losing two voters failed nothing at the other sites.

## Emulated against real delay

Two 8-site clusters ran side by side with datagrams, at 12,000 reads and 240 writes a second. The network applied the delay, loss
and partitions to the first, with an MTU of 60,000. Its voters had two cores, and those of the second one.

| Slowest write at sites without a fault | Network | Emulation |
|---|---|---|
| No fault | 537 ms | 545 ms |
| 1% loss | 952 ms | 946 ms |
| Non-voter site partitioned | 834 ms | 913 ms |
| Voter site partitioned | 1,371 ms | 1,246 ms |

## Four-core voters

At c55c72e, with 256 ranges and the `auto` transport, three runs of 40 s had no failure. Writes had a p50 of 532 ms and a p99 of 631 to 639.

| Check p99 in ms | Run 1 | Run 2 | Run 3 | Reads alone |
|---|---|---|---|---|
| Worst site (its steal) | 62 (23%) | 39 | 52 (13%) | 35 (15%) |
| Median non-voter | 7.4 | 9.2 | 9.0 | 1.9 |
| Median of those with at most 1% steal | 7.0 | 8.3 | 7.9 | 1.6 |
| Median p99 lateness of the generator | 1.2 | 1.2 | 1.3 | 0.8 |
| Voters | 4.2 to 17 | 2.8 to 7.9 | 2.0 to 6.5 | 0.9 to 4.5 |

Blaming steal was wrong: it explains the worst site, but the median misses 5 ms without it. The tail comes from the writes, on a core that the
node shares with the generator and the tunnel. Execution traces showed syncs and compaction steps of 2 to 8 ms, and a 10 ms stall about once a second
inside a read. That one looked like the first touch of a huge page of the cache, and huge pages were removed. It is not proven: the tail was no better
once the cache was full, and the comparison was spoiled by machines that joined during it.

| Fault ([timeline](../docs/images/machines-40.svg)) | Slowest write elsewhere | Failed elsewhere | Worst check p99 elsewhere |
|---|---|---|---|
| None | 805 ms | none | 53 ms |
| Power loss of a non-voter | 919 ms | none | 106 ms |
| Pause of a non-voter for 8 s | 915 ms | none | 45 ms |
| Partition of a non-voter site | 1,007 ms | none | 98 ms |
| Partition of a voter site | 1,388 ms | none | 66 ms |

## 200 machines

Five machines a site, 1,024 ranges, 600,000 keys, 600,000 reads and 12,000 writes a second. The median node needed 0.20 to 0.23 core and received 4.9 MB/s, as at 40
machines; voters needed 0.83 to 0.86 core against 0.71 to 0.77. No run had a violation. But the one-core machines were 45 to 95% busy, and some did not recover from falling behind.

**The collapse.** At 5e25d7f one node lost its leases without a fault, and failed 1,000 checks a second for 70 s. Another did so until the load ended, after
taking over a dead machine's clients. A pause of 5 s reproduced it on four nodes of four. The first guess, the cost of forwarded reads, was wrong: there were few.
These nodes received 12 to 33 MB/s for 4.9 MB/s of writes. A node that is short of CPU takes its feed sources for stalled or dead and changes them, and each
change can leave 8 MiB of duplicates in a queue, which it must then read.

Since efd6fdb such a node keeps a source that still delivers. That is a partial fix. In one repeat, one of the four nodes had its leases back after 5 s, and
the other three had none after 23 s. Two of them still received 13 to 20 MB/s. Failed checks from 15 to 30 s after the pause fell from at least 27,737 to 12,493, and a fifth
node collapsed without a pause. Not tried: limiting the feed bytes that a holder has not acknowledged. The generator makes it worse, because its pools grow
to 2,700 TLS connections on the same core.

| Fault, at fecbd06 | Slowest write elsewhere | Failed checks and writes elsewhere | Failed checks at the site |
|---|---|---|---|
| None | 3,955 ms | 1,360 and 42 | |
| Power loss of a non-voter | 3,898 ms | 251 and 11 | 0, with a p99 of 1,573 ms |
| Pause of a non-voter for 8 s | 3,381 ms | 827 and 69 | 6,525 |
| Partition of a non-voter site | 2,543 ms | 1,009 and 95 | 50,441 |
| Partition of a voter site | 1,985 ms | 0 and 63 | 49,386 |

The failed checks elsewhere were at four sites, and began before the first fault. The median site's check p99 was 43 ms.
`copies_per_site = 2` doubles the feed to 9.4 MB/s, which one core did not sustain at 5e25d7f: about 1% of checks failed, and writes had a p50 of 1,008 ms. The site that lost a machine failed no check.

## 200 and 1,000 machines with the feed window

The collapse above is gone since a holder limits the feed bytes that it has not acknowledged ([failover.md](failover.md)) and the generator bounds its pools.
docs/benchmarks.md has the figures: 200 machines at 5b0aab4, `copies_per_site = 2` at 2728bde, 40 machines at 3dcb090 and 1,000 at 18136a1. Each size found a new fault.

| Run | Symptom | Cause | Change |
|---|---|---|---|
| 200, start | 41 of 819 ranges never had a leader | Two winners unseated each other | failover.md |
| 200, steady load | Writes were refused after a brief congestion | The admission limit fell below the steady load | A floor at that load ([overload.md](overload.md)) |
| 200, steady load | Check p99 of a non-voter alternated between 3 to 5 and 20 to 60 ms from second to second | The VM network's tunnel has a burst every 2 s, which grows with the number of machines | None: it is outside the store |

Four 40-machine clusters inside the 205-machine network had a median per-second p99 of 22 to 39 ms (one had a voter with 62% steal), against 37 ms for the 200-machine cluster and a p99 of 4.7 ms in a network of 40. So
the step from 40 to 200 comes mostly from the environment, not from the number of nodes. A fifth such cluster, with two-core voters, was saturated. Its history had 205 violations of the kind
"absent key" or "two initial values", because two machines were still loading their keys when the run began.

The run on 1,000 machines happened once, so what follows is correlation. Check failures outside the partitioned sites were at 26 of 949 machines, and 133,022 of them at one
with 26% steal and no idle time. Failed writes followed the ranges, not the origin: 72,280 in the group of that machine, whose London voter also had 30% steal, 33,671 in
one more group, and 3,600 in the other 23. Both groups have hot keys. A third group with the same write rate failed 158. The likely cause is backpressure from saturated
holders and voters. Not tried: dropping a holder that stays saturated from the rosters for longer, so that its site forwards and the writes of the other 39 do not wait for it.

## With datagrams and the faster failover

docs/benchmarks.md has a run on 40 machines at 2e6ff28 and one on 200 at e3b704f. With two cores a non-voter, the check p99 mostly follows the VM's
steal: 1.1 to 3.0 ms without any, and 8 and 19 ms at 20 and 29%. So the shared core and the steal cause most of the tail. With one core, three machines
fell behind without a fault, where the earlier TCP run had failed 20 checks. Datagrams cost about a tenth more CPU, but the VMs differed too,
and no run compared the two. The refusals of the 1,000-machine run were reproduced on one machine and removed ([overload.md](overload.md), step 13).

## Data larger than memory

At c55c72e, with 256 ranges, no emulated delay, and 3,000 uniform reads and 2,400 writes a second at each node. A full tmpfs limited the memory of the four-core VMs.

| | Ten times the memory | 15 GB | 15 GB on one core |
|---|---|---|---|
| Machines | 3 voters, 1 non-voter; 4 cores | 3 voters; 4 cores | 3 voters; 1 core |
| Live data; node and page cache | 5.5 GB; about 525 MiB | 15.4 GB; 3.4 GiB | 15.4 GB; a 4 GiB VM |
| Load | 304 s, then two scattered overwrites in 253 and 270 s | 614 s | 1,717 s |
| Disk over live data | 1.50 | 1.07, without overwrites | 1.07 |
| Check p99 | 7.1, 5.3, 9.9, 9.9 ms at the worst site; 3.6 to 4.2 at the non-voter | 1.0 and 0.9; 4.3 and 2.1; failures on a VM with 53% steal | 9% of checks and 73% of writes failed |
| Peak resident memory of `memory_limit` | 358 of 448 MiB | 1.5 of 2 GiB | 1.4 of 2 GiB |
| Ready after a kill, with a cold page cache | | 2.3 s | 12 s |

An empty voter, on the VM with 53% steal, fetched the 15.4 GB in 310 s. During the first 160 s the other two served their load without a failure, at a check p99 of 1.8 and 7.9 ms.
A fourth cluster, with 352 MiB for the node, the page cache and the generator together, loaded 2.8 GB three times but ran out of memory in the measurement, with the node below its limit.

### The second round

Five four-core VMs held 5.5 GB each in 576 MiB, three of them as voters. Before the keys of a check were read concurrently (storage-engine.md), check p99 was 1.6 to
7.1 ms on VMs with at most 5% steal, and afterwards 1.4 to 4.5. So the serial reads were part of the miss. The rest followed the VM and not the role: a voter without steal
had 1.4 ms at 540 disk writes a second, and a non-voter with 30% steal had 37 ms at 10. That speaks against the guess that reads queue behind the log's syncs.

The one-core voters did not fail because of their 15 GB. With 300 MB and 4,096 ranges, three of them failed 40% of the writes and had 1 to 9% idle time beside
11 to 17% steal. The node took about half of the core, the tunnel a fifth and the generator an eighth. The profile was flat, mostly Raft and messages, with under 35 disk reads a second.
Pacing had lowered the write limit to its minimum. At a round trip of 2 ms the flush interval is at its shortest, so little is batched.

For the same reason the load of the four-core voters ran at 3,000 writes a second, with half of their CPUs idle. A build without pacing by CPU
pressure, and with a flush interval of 4 ms, loaded 9,000.

### After two overwrites

At 17cfd94, four four-core VMs loaded 2.8 million keys and overwrote them twice, in 164 to 208 s a pass, with all of their memory. Pacing no longer
held the load back. The tmpfs was then filled until `MemAvailable` and the node had 576 MiB. That left the node and the page cache about 600 MiB, a ninth of the data,
because `MemAvailable` omits a part of the cache. So three more runs followed with 76 to 84 MiB less; docs/storage.md has those. Check p99 in ms, and steal, with 600 MiB:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Voter 1 | 4.5 (2%) | 3.6 (1%) | 3.1 (2%) |
| Voter 2 | 1.1 (0%) | 1.9 (1%) | 27.1 (17%) |
| Voter 3 | 3.1 (3%) | 2.2 (1%) | 1.8 (1%) |
| Non-voter | 2.5 (3%) | 1.6 (1%) | 1.5 (1%) |

All four VMs had at most 1% steal when they started, so a check at the start does not predict it. In all 24 results the p99 was 3.2 to 6.2 times that of the
generator's own lateness, which does not involve the store.

## The read tail on one core

world40 at stripe load with 4,096 ranges and TLS, on five four-core voters and 33 one-core non-voters.

**Method.** The tail of one binary varied tenfold between VMs, and a VM's speed changed within minutes. So each run of 30 s had all variants at once, and they rotated
among the VMs between runs. A least-squares fit of the logarithm removed the run, the steal and the VM's speed, for which the generator's CPU time stood. Results with
over 6% steal were left out. The fit found that **the p99 grows with the cube of a VM's slowness**: this is a queue at 35 to 60% utilization, not one stall.
"Typical second" is the median of the per-second p99, which ignores waits that another machine causes. "Adjusted" is for a fast VM without steal.

**Causes**, from `perf` with scheduler events and from execution traces:
- The VMs' kernel reclaims idle page cache although 3 GB are free. So up to 330 reads a second went to the disk, and each held the only processor until the runtime's monitor
  thread took it. That thread also used 1 to 2% of the core.
- A batch of writes, a step of collection and a checkpoint each ran for 1 to 8 ms, and the network was not polled meanwhile. The kernel is not preemptive, and much of that time
  was its zeroing of new pages.
- Most of the load is not the store's. Of about 400 ms a second, the node's messages took 100, the reads 75, the generator 75 and the store 30; the tunnel and the kernel's workers had most of the rest.
- The host stops a VM for 5 to 20 ms at a time. Nothing inside helps with that.

| Variant | Typical second, against its baseline (±5 to 12%) | Node's CPU | Kept |
|---|---|---|---|
| Data on tmpfs, as a bound | -25% | +4% | |
| Data on a loop device | -1% | -2% | |
| Concurrent keys, and releasing the processor before each blocking call | -1% | +2% | No |
| Concurrent keys, and reads through io_uring | +18% | -1% | No |
| A pause after every 64 KiB, with 8 MiB segments | 0% | +11% | |
| Those pauses with io_uring | -22 to -28% | +2 to 4% | No |
| Those pauses with the early release | -21% | +5% | No: it needs the runtime's internals |
| **Those pauses, and polling the page cache on a timer** | **-22%** | +6% | Yes, with the old segment size |
| Batches of 64 KiB from the engine, and pauses of 1 ms by `time.Sleep` | -2 to +11% | +9% | No |
| `GOMAXPROCS=2` with concurrent keys, without pauses | -20 to -24% | -1 to +2% | No |
| Added to the kept design: `GOMAXPROCS=2` | +19% | +8% | No |
| Added: dropping a collected segment's pages in steps | -1% | -1% | No |
| Added: delayed TCP acknowledgements, and raw system calls for queued replies | -4% | -3% | No |
| Added: twice the flush interval at the non-voter | -7% | -4% | No: it delays writes |
| Added: the generator at nice -10 | -3% | -2% | No |
| Added: the node at nice -10 | +84% | +16% | No: the generator waits instead |

Neither the pauses nor a non-blocking read helped alone. With pauses only, collection makes four times as many blocking reads. Polling equalled io_uring in a tenth of the code,
and containers often forbid io_uring. A second processor on the one core came close for no code at all. It was 13% behind in one comparison of 30 results each and level in two others, and
it would need the CPU pressure monitor to count cores. It is the fallback if the pauses' cost in throughput (docs/storage.md) ever matters. Pauses take at most a third of the time, because on a
saturated core each lasts as long as all other work.

| Check p99 of a whole run, about 30 results each | Median before | Median after | Adjusted |
|---|---|---|---|
| Zipf | 5.9 ms | 3.9 ms | 3.9 to 2.7 |
| Zipf, after messages were sent by deadline | 4.4 ms | 3.5 ms | 3.0 to 2.5 |
| Uniform keys and a cold page cache: 800 disk reads a second | 8.8 ms | 5.8 ms | 4.2 to 3.1 |

A last run of 90 s had the kept design everywhere, and left no machine out. Check p99 was 1.8 to 13.4 ms at the non-voters, with a median of 3.5; 21 of the 33 were under 5 ms.
It was 1.8 to 6.7 ms at the voters, and 4.7 over all checks. No check or write failed. Two VMs with about 20% steal or more had been removed before these comparisons, so the goal is not met at the worst site.
After a pause of 5 s, four nodes with the pauses and four without all recovered within 3 s.

**One slow machine delays reads everywhere.** In a run where one non-voter had 25% steal and fell behind, and in one where two voters had 22%, check p99.9 was 230 to 360 ms at the
other nodes. The cause was not traced. Hot keys were affected most, so these were waits in the protocol.

## The procedure

- Partitions in a schedule use the emulation, which each node applies by its own clock, so that they start everywhere at once.
- `chronyc waitsync` never returns on the reference, and elsewhere returns with a bound of half a second unless it also limits the skew.
  With that limit, chrony needs 6 to 11 s, and the bound is 0.4 to 2.1 ms.
- Starting a process on a one-core VM during a measurement raised that second's p99 to 27-66 ms.
- The preload ran at about 3,000 keys a second, limited by the voters' CPU.
