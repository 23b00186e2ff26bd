# Fault testing with real processes

## Problem
The simulator chooses interleavings, but it has no real transport, store, client server or process, and it sets no time
limit on a failover. The promises are about what clients see, so something had to judge the shipped binary from outside.

## Design
`internal/faultsuite` keeps one cluster under the purchase workload through a sequence of episodes, so that state left by
one fault meets the next. [docs/guarantees.md](../docs/guarantees.md) has the commands and the current figures.

- **Two checkers.** The workload's writes have unique values, so `internal/history` checks its history in O(n log n).
  Transactions, `INCREX` and expiry go to porcupine, on keys that are replaced after 300 operations or 3 unknown outcomes.
- **Its own RESP client**, because a library resends, which would hide both duplicates and `UNCERTAIN`.
- **Timing is reported apart from safety.** A wrong answer fails a run on any machine. A slow write does only on request.
- **Scenarios wait for balanced leaderships**, or the next fault could hit a site that leads nothing. Half of the random
  episodes do not wait, so that faults also meet leaderships in motion.

## Bugs found

| Effect | Cause | Found by |
|---|---|---|
| A pipelined write overwrote a later, acknowledged one | After `UNCERTAIN`, the next write took another path and overtook it. The history was linearizable, but "unfreeze, freeze" could end unfrozen | One random run on an overloaded machine |
| A healthy voter declared its store corrupt and exited | A retried lookup combined a tombstone's offset with the previous segment. Two other voters were recovering, so the cluster stopped for 40 s | One scenario run; the cause by reading |
| Writes at untouched sites ended as `UNCERTAIN` | A site that had once forwarded a busy range never stopped, since some forward was always outstanding | `v-flap`, `v-cut-in`: 5 writes each |
| Every write took 1.15 to 1.25 s for 10 s after a site returned | The holder measured the entries that it caught up with, and reported the maximum lead | Plateaus in the timeline of `n-flap` and `n-pause-cut` |

The simulator had missed the first because its order check exempted `UNCERTAIN` writes. Without the exemption, 3 of 2,500
seeds failed before the fix and none after it.

## A wrong correction of the suite
A pipeline that started in one episode and was frozen by the next one's SIGSTOP counted as a late answer. The first
correction excluded every request that was unanswered when such an episode began. A review found that too lenient: it
also excluded writes, requests that had already missed their limit, and requests that ended before a delayed SIGSTOP.
Such a request now counts with its time until the SIGSTOP.

## Thirty minutes of random faults
Three runs of 10 minutes per topology, each on a new cluster: `--random 10m --keys 15000 --non-voter-dir /dev/shm`.

At 7294463 there was no violation in 291 episodes, but 25 of 193 with a voter fault exceeded 2,001 ms, most of them without
CPU steal, and 131 writes failed. The logs suggested four patterns: a voter that returns far behind, one that sends but
does not receive, a slow voter beside a failed one, and a quick restart on an old disk. [failover.md](failover.md) has their causes.

The table is from 18136a1, with seeds 101 to 103 on world40 and 201 to 203 on world8. It has no violation in 298 episodes.
Giving world40 only 16 CPUs, beside two other test runs and builds, was a mistake: it mixes the protocol's time with the
machine's. The steal exceeded 20% for two minutes, which contain both 4 s episodes.
Seed 101 on 25 CPUs, at 5c1574f, shows that the machine is not the whole cause: 11 of 54 episodes missed, with maxima of 1,479, 1,879 and 2,300 ms
for 0, 1 and 2 voter sites. Seven writes were refused at once at a site that had flapped in the episode before, which fits the 3.8 s of refusals after `UNCERTAIN`.
Four of the five misses with one voter site were at singapore. The simulator's
maxima are 200 to 500 ms lower; it has 32 ranges and no CPU cost.

Each cell is the slowest write at untouched sites in ms, then the failed writes, over the episodes that contain the
fault. Faults overlap, so one slow episode appears under each of its kinds. `n`, `v` and `vv` are episodes with 0, 1 and 2 voter sites.

| Fault | world40 n | v | vv | world8 n | v | vv |
|---|---|---|---|---|---|---|
| bad-log | - | 1308 | 1694 | - | - | 1554 |
| bad-store | 1296 | 4211/431 | 1794 | 1104/1 | 1320 | 1584 |
| bad-sync | 1492 | 1562 | 3854/17 | 873 | 1297 | 1826 |
| clock-back | 819 | 1425 | 1997 | 848 | 1502 | 1615 |
| clock-cut | 1117 | 1628 | 2021 | 1274 | 1264 | 1739 |
| clock-fwd | 1117 | 1602 | 2479 | 652 | 1261/2 | 1739 |
| crash | 1586/2 | 1880 | 2868 | 1296 | 1478/2 | 1718 |
| cut-in | 902 | 1282 | 2583 | 913 | 1261 | 1851/2 |
| cut-out | 1313 | 1863 | 2088 | 909 | 1340 | 1605 |
| flap | 1005 | 1766 | 2479 | 884 | 1418 | 1536 |
| full-disk | 896 | 2036 | 2583 | 910 | 1380 | 1851/2 |
| half | 846 | 4211/431 | 2298 | 891 | 1320 | 1697 |
| hung-disk | 1039 | 1766 | 2088 | 886 | 1221 | 2536 |
| most | 811 | 1561 | 2868 | 1089 | 1200 | 1466 |
| partition | 1080 | 1662 | 2755 | - | 1329 | 1718 |
| pause | 920 | 1602 | 1997 | 1062 | 1380 | 1851/2 |
| pause-cut | 949 | 1707 | 2755 | 892 | 1379 | 2536 |
| reboot | 1365 | 1628 | 2755 | 956 | 1502 | 2536 |
| restore | 871 | 1630 | 2298 | 2389/41 | 1418 | 1492 |
| rollback | - | 4211/431 | 3854/34 | 1028 | 1382 | 1584 |
| slow-disk | - | 1365 | 2868 | 782 | 1403 | 1718 |
| slow200 | 713 | 2036 | 2003 | 893 | 1130 | 1511 |
| slow800 | 904 | 2036 | 1794 | 1208 | - | 1615 |
| stalled-disk | 875 | 1636 | 1779 | 1312 | 1478 | 1467 |
| stop | 1049 | 1425 | 3854/17 | 913 | 1245 | 1575 |
| wipe | 1049 | 1927 | 2319 | 937 | 1282 | 2536 |

## What the suite cannot detect
- **A missing fsync.** Killed processes share the kernel's page cache. The simulator and the power losses in
  [multi-machine.md](multi-machine.md) cover it.
- **Clock drift, suspend, or a wrong clock without a step.** All nodes read one oscillator. The simulator covers drift and
  wrong clocks; nothing suspends a machine.
- **Staleness that is shorter than the gap between two reads** of a key. The simulator reads at every event.
- **Slow or failed disk reads, and the pages that a failed fsync loses.** [disk-faults.md](disk-faults.md) has the emulated faults.
- **Detection of corruption.** Only answers count, so damage in bytes that nothing reads passes.
- **TCP under real loss, and TLS.** The faults are emulated inside the nodes, which run without TLS.
- **Faults during overload**, large data, and a network fault of one node among several of a site.
- **Failed or slow writes at the other nodes of a faulted node's site**: the whole site is exempt from the timing targets.
- **A late answer at a site that its episode pauses**, also after the resume: the whole episode is exempt there.
- **Long overlaps of network faults.** The first repair in a random episode heals all of its links.
- **Failed compare-and-sets that contradict only each other**, since each is checked by itself.
