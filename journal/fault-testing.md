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
Commit 7294463, three runs of 10 minutes per topology, each on a new cluster: `--random 600s --keys 15000 --non-voter-dir /dev/shm`,
seeds 102 to 104 on world40 and 202 to 204 on world8. No violation in 291 episodes, but 48 missed their write target, most
of them without CPU steal. Check p99 exceeded 5 ms in 230, which are far shorter than the minute that this target is meant for.

Each cell is the slowest write at untouched sites in ms, then the failed writes, over the episodes that contain the
fault. Faults overlap, so one slow episode appears under each of its kinds. `n`, `v` and `vv` are episodes with 0, 1 and 2 voter sites.

| Fault | world40 n | v | vv | world8 n | v | vv |
|---|---|---|---|---|---|---|
| bad-log | - | 1333 | 1750 | - | 881 | 2141 |
| bad-store | 1344 | 1260/14 | 3847/109 | 1181 | 1080 | 3840/2 |
| clock-back | 848 | 1233 | 2259 | 741 | 1419 | 1421 |
| clock-cut | 1026 | 1381 | 2193 | 1244 | 1162 | 1709 |
| clock-fwd | 1344 | 1122 | 3830/1 | 1268 | 1077 | 1301 |
| crash | 1319 | 1549 | 3001 | 1140 | 1569 | 2141 |
| cut-in | 1079 | 2030 | 2193 | 686 | 1170 | 2340/2 |
| cut-out | - | - | 1830 | 931 | 1324 | 2340 |
| flap | 1126 | 1356 | 2114 | 907 | 1188 | 1429 |
| full-disk | 953 | 1649 | 3847/109 | 1269 | 1502 | 2041/2 |
| half | 842 | 1534 | 3001 | - | 1838 | 1583 |
| most | 1244 | - | 2248 | 1181 | 1333 | 2145 |
| partition | 957 | 1423 | 1385 | - | 1177 | 2021 |
| pause | 972 | 1569 | 1812 | 931 | 1606 | 1579 |
| pause-cut | 1187 | 1249 | 3837/4 | 939 | 1319 | 1619 |
| reboot | 1244 | 1248 | 2127 | 946 | - | 1559 |
| restore | 1042 | 1976 | 2248 | 1269 | 1358 | 1589 |
| rollback | 987 | 1961 | 2230 | 1223 | - | 3840/2 |
| slow200 | 567 | 1194 | 1570 | 930 | 906 | 1603 |
| slow800 | 1102 | - | 3837/3 | 1140 | 1927 | 1473 |
| stop | 1187 | 1561 | 1602 | 686 | 1112 | 1249 |
| wipe | 1056 | 2035 | 1717 | 1244 | 1540 | 2073 |

These patterns are open. The explanations come from the logs and are not verified.

- **A voter that returns far behind.** `v-bad-store` alone failed 14 writes at one site, from 0.2 s after the voter served
  again with an empty store. A voter that had been down for 48 s failed 258. Holders may choose it as a source too early.
- **A voter that sends but does not receive** (`v-cut-in`): 1,661 ms alone, up to 2,340 ms with a second voter. Its peers
  mark it live again during the cut.
- **A slow or half-connected voter beside a failed one**: 2.1 to 3.8 s.
- **A voter that restarts at once on an old disk**: 1.8 to 2.0 s in three episodes, with no second voter.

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
