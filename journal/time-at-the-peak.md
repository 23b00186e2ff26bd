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
