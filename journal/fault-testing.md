# Fault testing with real processes

## Problem
The simulator chooses interleavings, but it has no real transport, store, client server or process, and it sets no time
limit on a failover. The promises are about what clients see, so something had to judge the shipped binary from outside.

## Design
`internal/testing/faultsuite` keeps one cluster under the purchase workload through a sequence of episodes, so that state left by
one fault meets the next. [docs/guarantees.md](../docs/guarantees.md) has the commands and the current figures.

- **Two checkers.** The workload's writes have unique values, so `internal/dev/history` checks its history in O(n log n).
  Transactions, `INCREX` and expiry go to porcupine, on keys that are replaced after 300 operations or 3 unknown outcomes.
- **Its own RESP client**, because a library resends, which would hide both duplicates and `UNCERTAIN`.
- **Targets are reported apart from the verdict.** A wrong answer, a failed request at an untouched node, or a latency 1 s over its target fails a run on any machine. A smaller miss does only on request.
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

At 18136a1, 13 of 198 did, on a busy machine. Blaming the machine was wrong: a run on 25 CPUs missed too, and failover.md has those causes.

The table is from fa73810, with seeds 101 to 103 on world40 and 201 to 203 on world8. It has no violation in 268 episodes. The misses:

| Episode | Write | What is known |
|---|---|---|
| world40 `v-wipe` | 1,546 ms | In a traced repeat of this seed (1,518 ms), the write first waited for a transfer to the voter that then crashed |
| world40 `v-rollback+v-half+n-restore` | 2,058 ms | The host took over 15% of the CPU time |
| world8, two with one voter site | 1,533 and 1,561 ms | The first had about 20% steal. Neither was traced |
| world8 `n-clock-cut` | 2,023 ms | It began before the fault, at a site that the previous episode had cut off |
| world8, two with non-voter faults | 1,704 and 1,555 ms; 4 refused | A voter and its peers did not hear each other for 200 to 300 ms, so it failed over. Eight nodes shared 6 CPUs; why it stalled is not known |
| world8 with two voter sites | 5 failed | All at one voter at one instant; not traced |

Each cell is the slowest write at untouched sites in ms, then the failed writes, over the episodes that contain the
fault. Faults overlap, so one slow episode appears under each of its kinds. `n`, `v` and `vv` are episodes with 0, 1 and 2 voter sites.

| Fault | world40 n | v | vv | world8 n | v | vv |
|---|---|---|---|---|---|---|
| bad-log | - | 1109 | 1500 | - | - | 1292 |
| bad-store | 862 | 1157 | 1447 | 1165 | 1533 | 1793 |
| bad-sync | - | 1281 | 1869 | 876 | 1190 | 1660 |
| clock-back | 788 | 1197 | 1645 | 869 | 1264 | 1551 |
| clock-cut | 1000 | 1197 | 1734 | 2023/4 | 1533 | 1552 |
| clock-fwd | 1000 | 1160 | 1248 | 661 | 1171 | 1509 |
| crash | 1147 | 1266 | 1535 | 1003 | 1283 | 1793/5 |
| cut-in | - | 1301 | 1734 | 892 | 1171 | 1660 |
| cut-out | 1087 | 1282 | 1447 | 904 | 1267 | 1552 |
| flap | 887 | 1432 | 1541 | 921 | 1561 | 1947 |
| full-disk | 843 | 1336 | 1741 | 910 | 1267 | 1598/5 |
| half | 844 | 1276 | 2058 | 887 | 1196 | 1499 |
| hung-disk | 846 | 1432 | 1294 | 1003 | - | 1498 |
| most | 875 | 1253 | 1871 | 956 | 1271 | 1499 |
| partition | 915 | 1426 | 1871 | - | 1285 | 1598/5 |
| pause | 943 | 1190 | 1869 | 904 | 1286 | 1332 |
| pause-cut | 1147 | 1426 | 1657 | 1171 | 1173 | 1552 |
| reboot | 1116 | 1253 | 1657 | 1704 | 1405 | 1947 |
| restore | 783 | 1320 | 2058 | 1555/4 | 1561 | 1947 |
| rollback | - | 1432 | 2058 | 1077 | 1285 | 1299 |
| slow-disk | - | 1156 | 1541 | 756 | 1171 | 1598/5 |
| slow200 | 727 | 1336 | 1741 | 1157 | 1264 | 1509 |
| slow800 | 915 | 1445 | 1507 | 1171 | - | 1552 |
| stalled-disk | 807 | 1283 | 1294 | 951 | 1283 | 1284 |
| stop | 1123 | 1147 | 1382 | 892 | 1098 | 1191 |
| wipe | 881 | 1546 | 1871 | 884 | 1280 | 1551 |

## Failing on availability
The suite counted a failed write as a missed target, which CI only logs, and exempted the whole site of a faulted node. Once failures at
untouched nodes failed the run, 5 of 11 scenarios with two nodes per site failed, `rolling` among them.

| Effect | Cause | Fix, and its simulator scenario |
|---|---|---|
| 7 to 29 writes failed at the neighbor of a crashed node | Clients turn to the neighbor at once, and it forwarded to the dead node until the timeout of 200 ms. One `UNCERTAIN` write of the hot key then got that key refused for 3.8 s | A write goes to a node of the site only after that node has echoed a later request. That costs 1 ms in the simulator with short round trips, and up to two flush intervals. `write-after-crash-of-neighbor` |
| 3 writes failed in `rolling` | The voter that had them looked failed for 88 ms, so they were abandoned | Later writes are held, and nothing is abandoned for a further 500 ms. `stall-of-a-forwarding-target` |
| 3 writes refused with two crashed voters and 2% loss | One late reply of a third voter ended the live majority | The same wait before `CLUSTERDOWN`. `stall-of-the-last-majority` |
| A read timed out after 3.8 s in `node-*-rollback` | Its target restarted within 200 ms, so it never counted as failed | A reset of the lease stream resends reads and holds later writes. `commands-across-quick-restart-of-neighbor` |

**Not fixed:** a write that is in progress at its target when that fails. The target is its origin, so no other node can send it again. That needs
a request ID of the first node in the entry. The suite exempts the writes that can be in this state. It also reloads the slot map every 250 ms,
because a map from the previous episode had sent 30 writes through a neighbor to the node that then crashed.

**A limit that measured the machine.** The first verdict failed a node if a tenth of its idle reads took 20 ms. With 16 nodes on 4 CPUs, up to 22% did,
also before the fault began. It now takes half of them, and the simulator checks the exact property.

Afterwards 64 episodes on world8 with TLS passed, with no failure outside the exemptions: every `v-*`, 16 with two nodes per site, and 22 random ones.

## Reads of keys without writes
A second checker had seen such reads take up to 456 ms at untouched sites. Its logs are gone, so the causes below reproduce the effect and not that run.
Such a read is slow only if its node has no lease, so the simulator now probes every untouched node's lease throughout each episode.

The first guess was that the grant duration is too short for the farthest majority. It is not: 1 of 600 simulated episodes lost a lease, for another reason.
But those episodes are at least 8 s apart. With each one starting as soon as all nodes are ready, 19 of 720 did, for up to 6.9 s summed over the nodes.

1. **Backoff at a minority of voters.** Each voter counts a holder's lapses alone, even those that its own partial cut caused, and after the second it
   withholds grants for 4 to 16 s. With one or two voters doing so the holder was ready, with no grant to spare, and the next voter fault ended its lease.
   That backoff gains nothing, since a holder with a lease delays writes anyway. The holder now reports that it has a lease, which ends the withholding: 0 of
   1,200 episodes. A holder that a majority withholds from still waits (`backoff-at-a-minority-of-voters`, `backoff-at-a-majority-of-voters`).
2. **A higher base.** This was the 1 of 600. A voter that accepts a Raft snapshot covers the range again with a higher base, which also voided its earlier
   grants at a holder whose log was behind. They now count until they expire, as they would if every later message had been lost (`raft-snapshot-at-a-needed-voter`).
3. **Packet loss with two failed voters** remains. In three such episodes on real processes, at 2% loss, untouched nodes lost their lease four times, for 8 to 40 ms.
   All were in the first 2 s, probably before parity had adapted. The slowest idle read took 204 ms, a round trip to a voter. Five episodes with two failed voters and no loss had
   no lapse. A grant that outlasts a retransmission would add about a round trip to the write stall of every holder's failure, so the duration stays.

The slowest write of an episode is about the same with the fixes. Median / p90 / maximum in ms, world8, 100 seeds from 10,001 on. Other changes of the simulator lie between the rows, so they drew different episodes:

| Voter sites faulted | 0 | 1 | 2 | 2, the second during the election |
|---|---|---|---|---|
| Before | 823 / 886 / 966 | 1,116 / 1,224 / 1,340 | 1,201 / 1,457 / 1,792 | 1,246 / 1,414 / 1,949 |
| After | 839 / 884 / 918 | 1,128 / 1,252 / 1,537 | 1,207 / 1,376 / 1,934 | 1,233 / 1,428 / 1,948 |

The 1,537 ms is one episode of 98, in which a non-voter rebooted while a voter was paused.

## What the suite cannot detect
- **A missing fsync.** Killed processes share the kernel's page cache. The simulator and the power losses in
  [multi-machine.md](multi-machine.md) cover it.
- **Clock drift, suspend, or a wrong clock without a step.** All nodes read one oscillator. The simulator covers drift and
  wrong clocks; nothing suspends a machine.
- **Staleness that is shorter than the gap between two reads** of a key. The simulator reads at every event.
- **Slow or failed disk reads, and the pages that a failed fsync loses.** [disk-faults.md](disk-faults.md) has the emulated faults.
- **Detection of corruption.** Only answers count, so damage in bytes that nothing reads passes.
- **TCP under real loss.** The faults are emulated inside the nodes.
- **Faults during overload**, large data, and a network fault of one node among several of a site.
- **At the other nodes of a faulted node's site:** failed commands of the clients that do not route by slot, and failed or slow writes if the
  episode also faults a voter. Both are exempt for the whole episode, though only those in progress at the faulted node need to be.
- **A late answer at a node that its episode pauses**, also after the resume: the whole episode is exempt there.
- **Failed compare-and-sets that contradict only each other**, since each is checked by itself.
