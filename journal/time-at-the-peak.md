# Where the time goes at the peak

## The question

At 40 sites with two copies each, 3 million reads and 60,000 writes a second: how far are a check, a write and a freeze from the least time that the machines could need,
and do the machines compute, send, use their disks or wait? The [earlier run](all-the-sites.md) recorded latencies and steal, but not these times. Its faults and twice its writes failed requests for causes that were partly untraced.

One machine cannot answer it, because the nodes alone need over 200 cores. The smallest cluster is that of the earlier run: 110 machines of 8 cores.
It is held twice, before and after the changes that the first table leads to.

## Method

world40, 10.35 million card records, TLS, chrony, the Go client, `memory_limit = "8GiB"`. Each machine ran a node, its share of the site's generator, and the tunnel of the virtual network.
A voter site had eight machines, and every other site two, each of which applies all the writes. The peak was measured for 40 s after 10 s of warm-up.

`scripts/cluster/record-times.sh` reads the kernel's counters of each machine and process, and the node's [wait times](../docs/operations.md), at both ends. A CPU profile of 10 s divides the node's time by the stack:
system calls on sockets, those on files, Go's scheduler, and the rest. `scripts/timetable` prints the tables. A thread also waits for a CPU while the thread ahead of it is stolen, so those two rows overlap.

## The limits

| | Limit | How it was counted |
|---|---|---|
| Check p50 | 0.08 ms | A Valkey replica on an idle machine, with TLS and the same keys |
| Check p99 | 0.25 ms | The same, if under 1% of the checks meet a write of their card. Otherwise up to twice the clock bound, which was 1.2 to 5 ms here |
| Write | 300 ms | The longest round trip: every site must know of the write before its reply. Idle machines take 524 ms |
| Freeze, until the last old value | 150 ms | One way to the farthest site. Idle machines take 236 ms |
| Cores | 63 | A million checks at 27 µs, which a minimal server takes; 75 copies of 60,000 writes at 6 µs, and five at 30 µs. The last two are sums of profile entries |

## Before: commit 5f78152b with the wait counters

| Time in ms | Count | Failed | p50 at the median site; 90%; last | p99 at the median site; 90%; last |
|---|---|---|---|---|
| Check | 40906631 | 1882973 | 2.53; 8782; 16777 | 762; failed; failed |
| Control | 4012535 | 115930 | 2.08; 1114; 3113 | 737; failed; failed |
| Generator's lateness | 42409650 | 0 | 0.15; 3178; 9437 | 15.4; 8782; 22544 |
| Write | 2451700 | 13850 | 999; 5046; 12321 | 1999; failed; failed |
| Freeze until its reply, all sites | 439 | 1 | 942 | 2392 |
| Freeze until the last old value, all sites | 40 | 28 | failed | failed |

| Median machine; 90%; highest | 70 non-voters | 40 voters |
|---|---|---|
| Cores of the node | 2.98; 3.28; 3.55 | 2.34; 2.66; 2.96 |
| ... computing | 2.13; 2.39; 2.61 | 1.70; 2.01; 2.30 |
| ... sending and receiving | 0.46; 0.52; 0.56 | 0.37; 0.44; 0.45 |
| ... in calls on files | 0.27; 0.39; 0.47 | 0.09; 0.12; 0.15 |
| ... in Go's scheduler | 0.08; 0.15; 0.27 | 0.17; 0.21; 0.23 |
| Cores of the generator | 1.25; 1.37; 1.52 | 0.50; 0.59; 0.65 |
| Cores of everything else | 0.77; 0.96; 1.32 | 1.13; 1.32; 1.37 |
| Cores stolen | 1.05; 2.62; 4.31 | 1.17; 2.37; 4.10 |
| Cores idle | 1.63; 2.48; 3.03 | 2.49; 3.55; 3.98 |
| Threads of the node that wait for a CPU | 4.24; 5.64; 6.27 | 2.13; 2.90; 3.60 |
| Threads of the generator that wait for a CPU | 2.91; 3.47; 3.86 | 0.85; 1.26; 1.77 |
| Share of the time that a disk is busy | 0.24; 0.37; 0.59 | 0.28; 0.42; 0.51 |
| Percent of the reads that wait in the node | 2.89; 9.87; 24.9 | 2.43; 4.44; 6.72 |
| Mean read: ms for the clock | 0.60; 4.34; 17.3 | 0.49; 0.73; 0.89 |
| ... for a write | 0.09; 1.69; 5.35 | 0.05; 0.14; 0.72 |
| ... for another node | 0.00; 38.9; 248 | 0.01; 3.32; 30.0 |
| ... for the engine or the store | 0.55; 54.2; 114 | 0.01; 0.25; 2.26 |
| Mean write: ms until it is sent | 34.5; 249; 683 | 3.81; 14.8; 28.5 |
| ... until it is committed | 632; 719; 787 | 340; 406; 476 |
| ... for the clock | 250; 278; 282 | 515; 533; 542 |
| ... for the slowest holder | 29.7; 37.8; 46.0 | 49.0; 65.0; 109 |

All nodes used 299 cores.

No reply was wrong, and all keys were read back right afterwards.

**Against the limits.** The median site's check took 32 times its limit, the write 3.3 times, and the nodes 4.7 times the cores. Even the best site had a p99 of 8.8 ms.

**Up to the 90%, the machines were busy.** The median edge machine computed on five of its eight cores and lost a sixth to steal, and seven threads were waiting for a CPU on average. Its disk was idle three quarters of the time.
The checks did not wait in the node: the mean one spent 1.2 ms there, and the control, which does no work, was as slow as the checks at every site. They waited for a CPU, in the client and in the sockets.
An edge node's profile had 40% in the clients' loop (decompression 13%, sending 10%), 18% in the engine, 16% in the transport with the emulator, and 7% in the store.

**The last ones were last because their machines were slower, and the software amplified that.** The ten sites that failed over 1% of their checks had 13 to 54% of steal, and nine of them had generators over 3 s late.

| Amplifier | Evidence |
|---|---|
| A generator has one sending thread, which never catches up | Up to 22 s late, while its machine had idle cores |
| A late generator counts as failed, and its partner sends its share too | 949,000 requests were taken over without a fault |
| Clients answer delay with more connections | 300 to 1,260 at a node, and 96,000 logins in two minutes |
| A starved holder gets entries twice | 141,000 of 2.4 million at the median non-voter, and up to 730,000 |
| A few starved holders set the lead of all writes | 745 to 990 ms. A voter's write waited 515 ms for the clock after its commit |

**Twice the writes,** with a tenth of the reads, for 20 s: 108,600 a second succeeded, and 9.8% failed. The nodes used 313 cores, three at each, and two more were idle.
The mean write of a non-voter waited 139 ms to be sent, and 719 ms for its commit.

**The preload** in bulk mode took about 250 s, or 42,000 keys a second. Half of the machines had finished after 203 s, and 90% after about 245 s. The loaders of the voter sites, which have a quarter of an edge loader's keys, took 54 to 189 s.

**A mistake of the procedure** stopped 30 edge nodes during the preload, so the first measurements had one copy at those sites. The nodes caught up in 5 to 39 s, and the peak and twice the writes were repeated, as above.
The faults were not. With that one copy and a third of the peak, no request failed at another site through a pause, a power loss, a site that stopped 30% of the time and a voter site's partition.
The slowest write elsewhere took 2.2, 2.0, 4.1 and 1.8 s, and the slowest check 3.0, 2.0, 2.1 and 1.4 s, at machines that were starved anyway.

### Every site

| Site | Check p50 | p99 | Control p99 | Lateness p99 | Failed checks | Failed writes | Highest steal in percent |
|---|---|---|---|---|---|---|---|
| new-york | 590 | failed | 4194 | 3342 | 10432 | 80 | 13 |
| bogota | 8782 | failed | failed | 6881 | 468629 | 3421 | 34 |
| frankfurt | 6554 | failed | failed | 8651 | 85964 | 788 | 42 |
| nairobi | 16384 | failed | failed | 20709 | 206647 | 1749 | 54 |
| tokyo | 9568 | failed | failed | 14811 | 116305 | 752 | 33 |
| osaka | 1.52 | failed | failed | 811 | 41020 | 388 | 23 |
| seoul | 3310 | failed | failed | 8782 | 99445 | 683 | 37 |
| jakarta | 2621 | failed | failed | 4260 | 67967 | 747 | 30 |
| dubai | 16777 | failed | failed | 15860 | 598929 | 3817 | 43 |
| melbourne | 11796 | failed | failed | 22544 | 167673 | 1291 | 47 |
| madrid | 22.0 | 7799 | 4588 | 5636 | 2296 | 14 | 29 |
| stockholm | 143 | 7012 | 3998 | 4981 | 33 | 0 | 21 |
| santiago | 418 | 5046 | failed | 160 | 9653 | 62 | 20 |
| miami | 3.62 | 4915 | 4063 | 1016 | 5233 | 35 | 24 |
| dublin | 133 | 3736 | 3637 | 1114 | 621 | 2 | 25 |
| cairo | 2.62 | 3670 | 3506 | 112 | 451 | 4 | 19 |
| warsaw | 3.62 | 3375 | 3342 | 410 | 1397 | 14 | 17 |
| bangkok | 18.2 | 2654 | 2261 | 233 | 1 | 0 | 29 |
| sao-paulo | 0.99 | 1229 | 1180 | 15.4 | 0 | 0 | 35 |
| ashburn | 1.07 | 1040 | 967 | 14.5 | 277 | 2 | 47 |
| buenos-aires | 2.69 | 762 | 737 | 12.5 | 0 | 0 | 10 |
| paris | 1.47 | 430 | 434 | 6.21 | 0 | 0 | 10 |
| amsterdam | 3.81 | 303 | 283 | 9.22 | 0 | 0 | 16 |
| hong-kong | 2.05 | 274 | 262 | 15.0 | 0 | 0 | 15 |
| perth | 2.43 | 246 | 207 | 15.7 | 0 | 0 | 15 |
| london | 1.20 | 240 | 213 | 9.34 | 0 | 0 | 29 |
| chicago | 6.98 | 201 | 156 | 10.9 | 0 | 0 | 22 |
| delhi | 2.02 | 190 | 182 | 22.0 | 0 | 0 | 18 |
| san-jose | 1.18 | 147 | 141 | 8.96 | 0 | 0 | 52 |
| auckland | 2.53 | 96.3 | 54.8 | 11.5 | 0 | 0 | 14 |
| toronto | 1.63 | 86.0 | 68.6 | 5.76 | 0 | 0 | 11 |
| mumbai | 1.41 | 66.6 | 65.5 | 5.44 | 0 | 0 | 10 |
| mexico-city | 1.87 | 52.7 | 46.1 | 9.22 | 0 | 0 | 14 |
| milan | 2.53 | 27.6 | 17.9 | 6.91 | 0 | 0 | 18 |
| johannesburg | 1.68 | 19.7 | 12.8 | 3.81 | 0 | 0 | 10 |
| dallas | 0.85 | 19.5 | 13.7 | 2.82 | 0 | 0 | 4 |
| singapore | 0.95 | 16.9 | 13.1 | 4.99 | 0 | 0 | 21 |
| seattle | 1.14 | 16.9 | 12.5 | 4.61 | 0 | 0 | 13 |
| sydney | 0.85 | 11.8 | 9.34 | 3.17 | 0 | 1 | 7 |
| lagos | 0.86 | 8.83 | 6.66 | 2.27 | 0 | 0 | 5 |

## What was changed

The machines were busy, so each got less to do, and the amplifiers were removed where the time allowed. Each entry has the gain of each change alone, and what was rejected:
[the reads' tail](read-tail.md), [the hot grid](hot-grid.md), [an applied write](applied-write.md), [a write at a voter](voter-cost.md), [messages](message-cost.md), [the client and the generator](client-cost.md) and [stalls](stall-amplification.md).

A second run, at 070c4504 with about two thirds of the changes, had other machines. With a warm cache the nodes took 244 cores, and the median site had a check p99 of 32 ms. Eight sites failed over 1% of their checks; seven of them had a machine with over 50% of steal.

| It also showed | Result |
|---|---|
| At twice the writes, 7% of the checks failed, against 0.006% before. Admission now excused stalls even while writes queued between starved voters | Fixed before the last run |
| The generator on two CPUs of its own, and the node on the other six | The node's waiting threads fell from 1.9 to 1.0, and the generator's rose from 1.7 to 3.0. The median site's p99 was 60 ms. Not used again |
| 9,947 violations in the histories of two generators | A mistake of the procedure. They read their keys back until second 112, and the next run began to write at second 68. Without their reads after that second, the merged sample has no violation. Their own histories were not saved, but each kept message names a value of another run |

## After: commit 51dd3661

Of 132 machines, the 110 with the least steal in a test of 12 s were kept. That helped little: the test found at most 5% on them, and the runs up to 66%.
`ef148fdb` loaded the keys. The two releases then took turns on the same data directories, each with its own generator. All nodes were restarted before each turn, so the record caches had only the warm-up of 15 s to fill.
A turn measured 25 s. The last followed `upgrade finish`, and measured 40 s.

| In the order of the runs | `ef148fdb` | New | `ef148fdb` | New | `ef148fdb` | New |
|---|---|---|---|---|---|---|
| Failed checks, in percent | 8.1 | 4.6 | 5.5 | 2.4 | 10.9 | 2.9 |
| Sites with a failed check | 15 | 8 | 13 | 7 | 23 | 10 |
| Failed writes, in percent | 1.0 | 0.60 | 0.96 | 0.52 | 2.2 | 0.91 |
| Check p50 at the median site, in ms | 5.8 | 1.1 | 2.2 | 1.3 | 37 | 1.8 |
| Check p99 there | 2,081 | 31 | 60 | 44 | 5,243 | 332 |
| Control p99 there | 1,409 | 21 | 35 | 28 | 3,899 | 217 |
| Check p99 at the best site | 6.9 | 4.1 | 7.2 | 4.7 | 8.4 | 16 |
| Sites within the check limit | 8 | 7 | 6 | 11 | 3 | 0 |
| Write p50, in ms | 1,245 | 950 | 1,065 | 926 | 1,524 | 1,114 |
| Cores of all nodes | 299 | 269 | 291 | 259 | 290 | 272 |
| Cores stolen at the median non-voter | 0.68 | 0.87 | 0.87 | 0.90 | 1.51 | 0.90 |

No history had a violation, and all keys were read back right at the end. This is the table of the last turn, which was the worst of the three:

| Time in ms | Count | Failed | p50 at the median site; 90%; last | p99 at the median site; 90%; last |
|---|---|---|---|---|
| Check | 40167389 | 1177232 | 1.82; 124; 4096 | 332; failed; failed |
| Control | 4024051 | 96592 | 1.41; 98.3; 3473 | 217; failed; failed |
| Generator's lateness | 42394732 | 0 | 0.22; 0.66; 6.59 | 9.47; 365; 1655 |
| Write | 2413501 | 21905 | 1098; 1409; 1851 | 3736; failed; failed |
| Freeze until its reply, all sites | 440 | 1 | 950 | 2687 |
| Freeze until the last old value, all sites | 40 | 33 | failed | failed |

| Median machine; 90%; highest | 70 non-voters | 40 voters |
|---|---|---|
| Cores of the node | 2.73; 3.20; 3.65 | 2.00; 2.35; 2.73 |
| ... computing | 1.93; 2.36; 2.72 | 1.39; 1.72; 2.05 |
| ... sending and receiving | 0.43; 0.52; 0.55 | 0.34; 0.43; 0.50 |
| ... in calls on files | 0.26; 0.33; 0.41 | 0.10; 0.12; 0.16 |
| ... in Go's scheduler | 0.10; 0.15; 0.17 | 0.13; 0.15; 0.23 |
| Cores of the generator | 1.16; 1.27; 1.36 | 0.49; 0.58; 0.65 |
| Cores of everything else | 0.65; 0.87; 1.44 | 0.76; 1.16; 1.28 |
| Cores stolen | 0.90; 3.30; 4.98 | 0.90; 3.84; 4.92 |
| Cores idle | 2.09; 3.04; 3.70 | 3.19; 4.51; 4.93 |
| Threads of the node that wait for a CPU | 2.74; 4.42; 5.46 | 1.09; 3.00; 3.52 |
| Threads of the generator that wait for a CPU | 2.07; 2.84; 3.06 | 0.57; 1.74; 2.19 |
| Share of the time that a disk is busy | 0.22; 0.36; 0.45 | 0.22; 0.52; 0.62 |
| Percent of the reads that wait in the node | 2.15; 12.1; 96.7 | 1.61; 4.32; 23.6 |
| Mean read: ms for the clock | 0.48; 2.26; 7.34 | 0.47; 0.87; 2.84 |
| ... for a write | 0.95; 4.46; 19.8 | 0.05; 2.34; 6.40 |
| ... for another node | 0.03; 71.6; 1039 | 0.01; 0.55; 98.3 |
| ... for the engine or the store | 0.08; 40.0; 105 | 0.00; 0.50; 36.8 |
| Mean write: ms until it is sent | 14.6; 175; 440 | 5.97; 44.8; 135 |
| ... until it is committed | 606; 716; 1169 | 370; 523; 1092 |
| ... for the clock | 305; 335; 351 | 476; 565; 574 |
| ... for the slowest holder | 36.1; 71.1; 137 | 57.2; 130; 200 |

All nodes used 272 cores.

**Against the limits.** The median site's check took 23 times its limit, the write 3.7 times, and the nodes 4.3 times the cores. No target of the peak is met.

**Up to the 90%,** an edge machine still computed on 4.5 cores and lost 0.9, with five threads waiting for a CPU. Generators now catch up: the latest was 1.7 s late, instead of 22 s.

**The last ones** were six sites with a machine that lost 43 to 63% of its CPU time. Such a machine has about 3.5 cores left for a node, a generator and a tunnel that need 4.5. The generator shares the machine, so hedging cannot help.
Writes failed at every site in this turn, at the generators of the nodes that hold the ranges of one group of voters. Two of those voters had 55% of steal and a third 33%.

**Twice the writes,** with a tenth of the reads, for 20 s: 115,100 a second succeeded, 4.0% failed, and so did 0.03% of the checks. The nodes used 257 cores. Most failures were again at the generators of one group of voters, two of which had 51 and 60% of steal.

**Faults,** at a third of the peak, each with the 15 s after it. No check failed at another site. The times miss their goals, but no interval without a fault was compared, and machines had up to 66% of steal throughout.

| Fault | Elsewhere: failed writes; slowest write; slowest check, in ms | At the site: failed checks; failed writes |
|---|---|---|
| One machine of Lagos paused for 8 s, with its generator | 0; 3,398; 815 | 33; 104 |
| Power loss of a voter's machine, for 8 s | 81, all of one generator; 3,887; 2,391 | 0; 0. That generator's result was lost |
| Both nodes of Tokyo stopped 30% of the time, for 12 s | 0; 1,871; 847 | 0; 0 |
| London cut off for 10 s | 0; 2,908; 1,807 | 0; 138 |

Another 384 writes failed outside these intervals, all but three at Lagos and London. The emulator does not cut client connections, so London's clients could read at other sites. A site that is 400 ms farther was not tried again.

## Four sites at their peak on one machine

75,000 reads a second at each site and 60,000 writes, for 7 or 8 s with 300,000 or 400,000 keys, on 32 cores that lost 7 to 44% to steal where it was recorded. Each cell has three runs, and the columns did not alternate.
[client-cost.md](client-cost.md) and [speed-targets.md](speed-targets.md) have the settings. The CPUs were nearly all busy, and the generators' lateness set the p99.

| | 5f78152b, one copy | With the client's changes, one copy | 0ed4caa2, two copies |
|---|---|---|---|
| Failed writes at the peak, in percent | 0.3, 0.8, 0.8 | 0, 0, 1.9 | 0, 0, 0 |
| Check p99 at the peak, in ms | 2,327, 2,523, 4,096 | 34, 1,098, 12,912 | 2,048, 176, 58 |
| Failed writes of 120,000 a second, in percent | 9.2, 13, 4.9 | 1.0, 0.02, no result | No result, 9.0, 8.9 |

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| No failed request; a check p99 of 5 ms at every site | Machines that lose over 40% of their CPU time cannot carry their share. At the others the control is as slow as the check, because threads wait for a CPU although two cores are idle | The tables above. In the best turn, the best site had 4.1 ms. An idle machine gives [1.3 to 1.4 ms](read-tail.md) |
| 180 cores | An edge node takes 2.5 to 2.7 cores here, where its costs on an idle machine add up to about 1.5, and no part of the profile is large | In the second run an edge node had 13% in decompression, 11% in sending replies, 9% in lease messages and 8% in the store's writes |
| The same | Edge nodes still get many entries twice, mostly because [a relay stays suspended](message-cost.md) | 2 to 8% of the entries at the median non-voter, and up to 43%. `ef148fdb` had 4 to 9%, and up to 39% |
| Twice the writes | A group with two starved voters of five limits its ranges, and nothing moves their load to the other groups | The failures by generator, above |
| A write within twice its limit | The lead follows the slowest holders, up to its cap | 780 to 990 ms at the leaders |

### Every site, in the last turn

| Site | Check p50 | p99 | Control p99 | Lateness p99 | Failed checks | Failed writes | Highest steal in percent |
|---|---|---|---|---|---|---|---|
| cairo | 1982 | failed | failed | 266 | 171568 | 1416 | 44 |
| tokyo | 3.55 | failed | failed | 229 | 34025 | 1307 | 48 |
| osaka | 434 | failed | failed | 827 | 63134 | 1737 | 43 |
| mumbai | 4096 | failed | failed | 442 | 398138 | 3608 | 56 |
| delhi | 1245 | failed | failed | 901 | 143808 | 5339 | 45 |
| sydney | 8.45 | failed | failed | 1655 | 359036 | 4936 | 63 |
| chicago | 100 | 4194 | 4096 | 344 | 3167 | 64 | 8 |
| stockholm | 124 | 4063 | 3998 | 82.9 | 1232 | 158 | 27 |
| auckland | 26.9 | 3998 | 4030 | 24.3 | 1712 | 130 | 21 |
| seoul | 4.86 | 3441 | 3080 | 112 | 1412 | 86 | 34 |
| dubai | 9.86 | 2163 | 2048 | 36.9 | 0 | 117 | 26 |
| lagos | 5.06 | 1901 | 1835 | 365 | 0 | 104 | 18 |
| toronto | 11.1 | 1573 | 1556 | 46.1 | 0 | 198 | 48 |
| ashburn | 0.56 | 1294 | 1163 | 14.5 | 0 | 393 | 56 |
| jakarta | 4.93 | 1212 | 1114 | 28.4 | 0 | 78 | 24 |
| johannesburg | 13.6 | 958 | 770 | 73.7 | 0 | 68 | 41 |
| san-jose | 1.78 | 836 | 647 | 17.9 | 0 | 85 | 55 |
| perth | 1.82 | 508 | 410 | 8.13 | 0 | 89 | 17 |
| frankfurt | 1.06 | 389 | 344 | 9.47 | 0 | 81 | 12 |
| bangkok | 2.98 | 360 | 225 | 6.91 | 0 | 146 | 17 |
| hong-kong | 2.18 | 332 | 186 | 9.09 | 0 | 118 | 22 |
| buenos-aires | 1.09 | 315 | 217 | 2.50 | 0 | 59 | 7 |
| new-york | 1.20 | 197 | 139 | 14.3 | 0 | 73 | 17 |
| seattle | 1.31 | 195 | 174 | 3.42 | 0 | 99 | 10 |
| dallas | 1.87 | 186 | 98.3 | 9.98 | 0 | 85 | 16 |
| singapore | 2.02 | 174 | 79.9 | 14.3 | 0 | 119 | 62 |
| dublin | 1.63 | 139 | 102 | 5.76 | 0 | 94 | 18 |
| miami | 1.18 | 122 | 87.0 | 6.72 | 0 | 84 | 17 |
| mexico-city | 1.15 | 92.2 | 25.3 | 3.10 | 0 | 77 | 8 |
| amsterdam | 1.14 | 77.8 | 35.3 | 3.84 | 0 | 73 | 15 |
| melbourne | 1.15 | 70.7 | 40.4 | 3.55 | 0 | 126 | 14 |
| bogota | 2.66 | 65.0 | 28.7 | 8.83 | 0 | 66 | 26 |
| warsaw | 0.83 | 57.3 | 33.3 | 2.82 | 0 | 75 | 6 |
| santiago | 1.63 | 49.7 | 15.2 | 4.00 | 0 | 73 | 12 |
| madrid | 1.01 | 37.9 | 18.4 | 5.38 | 0 | 95 | 13 |
| london | 0.79 | 35.3 | 18.9 | 6.53 | 0 | 103 | 41 |
| milan | 0.69 | 31.0 | 17.4 | 1.79 | 0 | 100 | 7 |
| paris | 0.62 | 29.2 | 8.19 | 1.79 | 0 | 74 | 4 |
| nairobi | 0.90 | 22.3 | 10.2 | 3.07 | 0 | 82 | 11 |
| sao-paulo | 0.50 | 16.1 | 8.96 | 3.14 | 0 | 90 | 21 |

## After the fixes for overload

Admission, exclusion, parity and the Go client's queue of reads all changed after the last table. Each reacts to starved machines, which only the peak has shown in numbers.
Do those changes fail more requests there, or fewer? The cluster is the same, and the two releases again take turns.

These runs of `40651f0c` held 880 cores for 19 minutes. The method is that of the last runs, with 25 s in each turn, and `upgrade finish` before the last. No machine was discarded. A paced preload of 72,000 writes a second took 145 s.

| In the order of the runs, times in ms | `ef148fdb` | New | `ef148fdb` | New | `ef148fdb` | New |
|---|---|---|---|---|---|---|
| Failed checks, in percent | 1.00 | 0.27 | 0.001 | 0.42 | 0.74 | 0.69 |
| Sites with a failed check | 4 | 2 | 1 | 1 | 1 | 1 |
| Failed writes, in percent | 0.15 | 0.02 | 0.005 | 0.03 | 0.21 | 0.06 |
| Check p50 at the median site | 1.2 | 0.79 | 0.87 | 0.71 | 0.99 | 0.91 |
| Check p99 at the best site | 5.2 | 3.4 | 5.4 | 3.7 | 4.9 | 5.5 |
| Check p99 at the median site | 15 | 9.9 | 12 | 7.8 | 15 | 12 |
| Control p99 at the median site | 12 | 7.6 | 9.6 | 6.4 | 12 | 10.0 |
| Sites within the limit | 19 | 24 | 22 | 27 | 22 | 22 |
| Write p50 | 844 | 754 | 696 | 664 | 737 | 721 |
| Cores of all nodes | 290 | 252 | 275 | 236 | 274 | 238 |
| Highest steal, in percent | 45 | 40 | 33 | 44 | 46 | 51 |

No history had a violation, and all keys were read back right at the end. These hosts were less busy than the last ones, so only the columns of this table compare. The new code takes 13% fewer cores, and its median site is faster in each pair.
Its failures are no fewer in the second pair, where the worst machine also had more steal. This is the table of the last turn, again the worst:

| Time in ms | Count | Failed | p50 at the median site; 90%; last | p99 at the median site; 90%; last |
|---|---|---|---|---|
| Check | 25001448 | 173412 | 0.91; 3.36; 2064 | 12.0; 72.7; failed |
| Control | 2503034 | 10896 | 0.70; 2.75; 266 | 9.98; 47.6; failed |
| Generator's lateness | 26499519 | 0 | 0.14; 0.42; 1.90 | 4.10; 27.1; 1556 |
| Write | 1498450 | 900 | 713; 737; 901 | 909; 1024; failed |
| Freeze until its reply, all sites | 275 | 0 | 647 | 1655 |
| Freeze until the last old value, all sites | 25 | 0 | 520 | 2484 |

| Median machine; 90%; highest | 70 non-voters | 40 voters |
|---|---|---|
| Cores of the node | 2.37; 2.73; 3.33 | 1.70; 2.15; 2.29 |
| ... computing | 1.62; 1.98; 2.51 | 1.19; 1.51; 1.72 |
| ... sending and receiving | 0.40; 0.44; 0.45 | 0.28; 0.36; 0.39 |
| ... in calls on files | 0.20; 0.29; 0.36 | 0.10; 0.13; 0.16 |
| ... in Go's scheduler | 0.12; 0.15; 0.18 | 0.12; 0.15; 0.22 |
| Cores of the generator | 1.08; 1.19; 1.25 | 0.46; 0.56; 0.66 |
| Cores of everything else | 0.67; 0.97; 1.04 | 0.92; 1.39; 1.46 |
| Cores stolen | 0.66; 2.09; 4.09 | 0.47; 1.78; 2.32 |
| Cores idle | 2.84; 3.55; 4.50 | 4.02; 4.81; 5.19 |
| Threads of the node that wait for a CPU | 1.44; 2.72; 3.71 | 0.57; 1.40; 1.81 |
| Threads of the generator that wait for a CPU | 1.92; 3.05; 3.58 | 0.43; 1.22; 1.62 |
| Share of the time that a disk is busy | 0.12; 0.20; 0.32 | 0.10; 0.18; 0.24 |
| Percent of the reads that wait in the node | 1.27; 1.58; 20.8 | 1.05; 1.31; 1.54 |
| Mean read: ms for the clock | 0.24; 0.36; 0.69 | 0.27; 0.37; 0.50 |
| ... for a write | 0.02; 0.04; 4.21 | 0.02; 0.04; 0.06 |
| ... for another node | 0.00; 0.00; 180 | 0.00; 0.00; 0.00 |
| ... for the engine or the store | 0.00; 0.07; 59.0 | 0.00; 0.00; 0.02 |
| Mean write: ms until it is sent | 1.48; 9.99; 194 | 0.91; 2.32; 3.70 |
| ... until it is committed | 445; 479; 1186 | 265; 346; 353 |
| ... for the clock | 197; 208; 216 | 344; 358; 367 |
| ... for the slowest holder | 22.0; 24.7; 40.3 | 35.4; 39.6; 41.2 |

All nodes used 238 cores.

**Against the limits.** The median site's check took 11 times its limit, the write 2.4 times, and the nodes 3.8 times the cores.

**Up to the 90%,** the median edge machine had 2.8 idle cores, and yet over three threads waited for a CPU. The mean read waited 0.3 ms in the node, and the control had nearly the check's p99. So the tail is the machines' scheduling and steal, as before.

**The last one** was Sydney, which failed checks in every turn, and all those of the last. One of its two machines lost 28 to 51% of its CPU time. The failures of Buenos Aires in the first new turn followed 47% of steal in its warm-up.
Five other machines with 37 to 46% of steal failed nothing in the last turn, and no write failed at another site. In the earlier runs, starved voters failed writes everywhere, but here no voter lost over 30% in that turn.
The median non-voter received 0.4% of its entries twice, and the worst 10%, where it had been 2 to 8% and 43%.

**Twice the writes,** with a tenth of the reads, for 20 s: 119,838 a second succeeded, and no request failed. 37 sites were within the check limit.

**Faults** are in [the manual](../docs/benchmarks.md#the-peak). The voter was killed, so its machine lost no unsynced data. The 531 failed writes were all at the faulty sites, and due in the second before or after the fault's start.
The pause also stopped that machine's generator, whose takeover and backlog made Lagos's slowest check 8.7 s.
