# Open leads

Suspicions and untested areas that independent testers (models) and the fixes' authors left. None is reproduced unless it says so. The reproduced bugs are the [known issues](../docs/known-issues.md).

## Designs left to try

| Known issue | Design | Obstacle |
|---|---|---|
| `write-overload-of-slow-links` | A leader's first burst depends on the links' measured bandwidth | An idle cluster has measured none, and a smaller burst slows every rise on fast links |
| `forwarded-reads-keep-node-excluded` | Prefer the feed also on a link that delivers less than twice the write rate | The catch-up is slow there even without reads, and most reads would fail meanwhile |

## Possible losses and wrong answers

- By reading, a cluster client's scan that starts at a resumed node, before that has learned of a change of its site's holders, [may list too few keys](bugs/scan-misses-reversed-change.md).
- Jedis and Lettuce are untested, as are libraries with TLS under faults.
- Metadata that the hint bug of 15a9483 damaged decoded by chance in 11 of 12.9 million tries, before one further check.
- By reading, a restart resets the age of tombstones. That only delays their removal, and the retention of a minute still applies above a quarter of the keys.

These leads were tried on real processes of `b1d367f`:

| Lead | Test | Result |
|---|---|---|
| ioredis reorders unawaited writes after a crash | Pairs of writes of one key, 0 to 20 ms apart, through six crashes in a site of three nodes | **Reproduced:** 163 to 170 of 21,533 to 26,338 pairs, in three runs. It drops the node from its pool, and then sends that node's keys to other nodes, which all serve them. With `clusterNodeRetryStrategy` and a reload of the map at `node error`, as the manual now has: 0 of 21,237 and 0 of 22,119. node-redis: 0 of 27,047 |
| Slot moves reorder them | The same, with six graceful restarts | **Reproduced:** ioredis 1 of 27,263, node-redis 0 of 27,815; earlier 3 and 1 of about 47,000. Two connections of one client look like two clients, so no node can order them. Awaited pairs, which the manual requires: 0 of 101,202 in both tests |
| A scan with an old map misses keys | A client loads the map while one of two nodes is down, and disconnects. It scans 140 s after that node's return | **Reproduced** if the other node has restarted too: 498 of 1,000 keys, without an error. All 1,000 without that restart, or 5 s after it. The client sends the same bytes as one with the current map, for which the reply is right ([options](bugs/scan-omits-or-lists-wrong-keys.md)). [Fixed since](bugs/scan-with-old-map-omits-keys.md) |
| chronyd trusts a server with a `local stratum` below 10 | Two chronyd processes, with strata 8 and 10 | **Confirmed:** 8 gives a bound of 0.09 ms, and 10 gives none. It is an ordinary wrong source. With the node's clock then 80 ms slow, its bound became 120 ms, and 0 of 100 reads were stale |
| A resumed `restore --dry-run` differs from the real run | TLS, a restricted user and 1,000 expiring keys: with a clock source, without one, and (on a later build) with a clock 3 s fast | The same 1,131 to 1,181 keys were skipped. A unit test found [a difference for expired records](bugs/restore-skips-expired-keys.md), now fixed. The dry run lists as `replace` the 20 keys that the user may not write, which the real run rejects with status 1 |
| `restore --overwrite` creates keys that expired after its start | 11 runs with 3,000 deadlines 2 ms apart | None. It [skipped 150 to 450 that had expired before it](bugs/restore-skips-expired-keys.md), now fixed |
| A steady writer counts as a bulk load after a pause | A pause of 1 s while writes queue | **Reproduced** in 5 of 5 runs: its writes undid 8 to 76 of 100 later freezes |
| Both acceptors of a forced recovery install a snapshot at once | The source loses its disk meanwhile | **Reproduced** in 3 of 3 runs: 200 of 200 freezes lost. [Fixed](staged-snapshots.md) |
| 16 of 9,215 renewals found the key expired | A pause or a partition of the origin | [That alone gives the symptom](renewal-arrival.md), for 80 of 80 keys |
| `WATCH` in the Go clients during slot moves | go-redis and valkey-go through 13 stops, crashes and pauses | No value was committed twice in 5,829 transactions |
| Salvage after a power loss | Power loss of all nodes on ext4, with flipped bits | No wrong answer in 79 rounds with 52 salvages |
| Salvage with hint files | The same, with `maxUnhintedBytes` at 1 MiB | No wrong answer in 66 rounds, of which 11 had both a hint file and damage at the voters. In a further one, a salvaged voter with 7 MB of data paused on a disk of 200 MB; the cause is untraced |
| Purge of a damaged tombstone | Once at a non-voter, and once at the only source of a delta | No deleted key returned |

These were tried on later builds:

| Lead | Test | Result |
|---|---|---|
| Purge of a damaged tombstone during a delta or after a forced recovery | Two stores in one process | No deleted key returned. **Reproduced** a failure of the epoch's source, which is [fixed](bugs/damaged-tombstone-stops-salvaged-voter.md) |
| A voter restarts with a cleared copy | One of three voters, on ext4, was killed, stopped and twice lost power during whole snapshots. Another then lost its disk | All three had exactly the expected keys (one run) |
| Inode numbers change | Three voters on unionfs-fuse, which was mounted again at each reboot | No wrong answer (one run). Restarts and a reboot of all voters recovered. With the non-voter down too, the logs counted as copies: the ranges waited for it, and `recover --if-lossless` refused. That cannot be told from a restore of the files, so docs/storage.md requires stable numbers |

## Possible outages and delays

- A site that reaches only one voter once got `CLUSTERDOWN` for about 7 s after a voter's restart. A new run found [a lasting outage of such sites with two copies](bugs/isolated-copies-forward-to-each-other.md), and otherwise only 0.5 s.
- The `recover` of ef148fdb leaves a partly upgraded cluster down. `recover --destroyed` refuses if no voter is left and the operator's clock is over 5 s wrong.
- A Go client with only `Addresses` was paused for seconds during a test, and `FollowChanges` then failed with "no node has reported the cluster's admin addresses" (seen once). By reading, a first survey that times out is repeated only after a minute.
- With all nodes paused and 60,000 reads a second, canceled reads of the Go client returned up to 4.8 s late, against 0.1 s for those with deadlines (one run). Cancellations take the Reader's mutex one at a time.
- One of 14 overloaded bulk loads got a single `TRYAGAIN`.
- Cross-slot `MGET`s of 13.5 MB collapse instead of queueing. In 8 s, 474 succeeded with 1 connection, 227 with 4, 130 with 10, and 0 of 714 with 300 (one run each). `limitReply` charges each part separately, so every command holds some parts and loses another.
- By reading, a large cached read that waits for its permit blocks its connection's other commands, so that writes of other slots can time out.
- A follower learns of a new keyspace 2 s late. `node replace` under the same name drops a certificate's extra hosts. Commands and imports read a password file only once.
- The dictionary's sampler takes up to 2 MiB for each shard and keyspace, the cache of plain values 4 MiB, and repaired records 1 MiB, whatever `memory_limit` is.
- Reads that a neighbor forwards to a restarted voter can fail if that voter needs over 0.7 s to reach the others (reproduced, as at b1d367f).
- Around SIGTERM restarts with two nodes a site on shared CPUs, reads of idle keys took over 100 ms in 6 of 25 episodes, against 2 of 25 at b1d367f. One proxied `DEL` was answered after 4.28 s.
- Beside 200 connections that write values of 1 MB, 98% of small ordinary writes were refused on real processes. [The fix](saturated-voters.md#large-writes) is measured only in the simulator, and does not protect small writes that are pipelined.
- At three times the write capacity of four shared CPUs, check p99 was 35 ms, against 18 to 24 at b1d367f. One disturbed run at six times had 310 ms and 2,200 writes a second, against 41 ms and 9,400.
- With two clusters on four CPUs and no fault, 24% and 52% of the writes were refused (no control). In such runs, 11 episodes had a read of an idle key that took 107 to 632 ms; a paired control had none.
- On voters of one CPU at 60 to 70% of their capacity, a voter's restart, and a site that moves 400 ms away while the load triples, each got writes refused in two of three runs ([figures](../docs/benchmarks-components.md#slow-sites-and-overload)). The simulator showed both with late timers, and no longer does. On three voters, six restarts at 8,400 writes a second refused none; the restart on world8 was not repeated.
- The distant site was measured again on four shared CPUs: no refusal at 4,200 writes a second, also before this release's changes to exclusion, and refusals in two of three runs at 5,100. In the first second a voter postponed 6,200 times, each to every holder, and the voters' utilization was 0.5 to 0.85 instead of 0.3 to 0.6. One promise for all ranges might avoid that.
- On fresh seeds, `TestFaultDuringElection` once had a write of 2.1 to 2.3 s in 2 of 400, which were not traced. Seeds 1,001 to 1,400 now pass.
- A read at an untouched site took about 190 ms after a voter's crash, three times on real processes. It is not traced; the simulator's slowest in 91 seeds took 146 ms.
- With three voter sites of two nodes and users, the loss of one site and of a second voter of the membership record stops all keys (reproduced). b1d367f served 14 of 32, but [kept removed users](user-confirmation-quorums.md).
- Once each: a node vanished without a log line during a recovery test; `user add` ended with "not bootstrapped" during faults; a node was excluded for 2 s just after its packet loss had ended.
- Without a fully connected majority, writes get `UNCERTAIN`, and some partitions cause elections for as long as they last. One partial partition during `node abort` gave `UNCERTAIN`.
- Eight recorded runs on shared CPUs had 24 reports of late or failed requests and four failed exports, mostly untraced.
- With a lag of 20 s, `changes --timeout 10s` reported an unserved range after 152 s (one run).
- A paused node discards its copy even without room to fetch it again, and answers most reads with `TRYAGAIN` while it is far behind. Neither `recover` nor the move of a sole voter names the pause that it waits for.
- If the disk of an idle leader stalls for 3 s, reads included, a `PERSIST` from another node gets `TRYAGAIN` or `UNCERTAIN` (200 of 200 runs, in the simulator only). It waits for its record, and perhaps no log write reveals the stall.
- Once each, and not on repetition: the proxy refused a half-closed client's write behind `DBSIZE`; a graceful stop during proxied bulk loads gave 181 `UNCERTAIN`s after 20 s.
- In one run each: an `EXPIRE` pipeline with `CLIENT PRIORITY LOW` delayed single `SET`s at its node by up to 3.6 s at 400 Mbit/s; a voter with a `memory_limit` of 256 MiB reached 278 MiB.
- On saturated CPUs, writes at untouched nodes took up to 3.4 s or failed after a voter's fault, also in restarts with 4,096 ranges. None recurred with spare CPU. `isOverloadRecent` raises the silence timeout's bound to two periods.
- After a reboot of all voters with entries of 15 MiB at 100 Mbit/s, serving takes 7 to 10 s (reproduced; no bound is promised): votes share a channel with appends.
- Forwarded `MSET`s of 6 MB at round trips of 260 ms take up to 3 s, and once ended `UNCERTAIN` in 3 of 8 tries.
- Seen in one run each, all refusals: 747 of 70,000 reads of 60,000 bytes through the proxy on busy CPUs; 6 to 16 writes of a bulk load of 1 MiB values.
- In one run each: a restored voter took 86 s to recover at 3 Mbit/s, with 69 failures at untouched nodes; a non-voter received 34 MB after one `MSET` of 8 MB; a `ONCE` key that holds an error line of 20 KB gave `UNCERTAIN` through the proxy.
- By reading, a second reader's error can stop a node before the store has written its damage report. The next start then meets the damage again.
- After `resize2fs` had shrunk its file system, a voter started with `counter missing` (one run).
- A burst to a stopped range may fill its leader's commit window for other ranges.
- The pacing of large entries is untried with the proxy, several shards and TLS. It ranks `CLIENT PRIORITY LOW` with other pipelines: 5 of 87 `EXPIRE`s were refused beside such a load. Before small excesses had their own limits, eight clients on values of 1 MB once got 30 of 102 `EXPIRE`s of 2 KB refused.
- A large forwarded read once got `LOADING` while only a neighbor was paused. By reading, that is also the reply if every voter refuses it for a full queue.
- Raising `lease_period` to a minute 2 s after the voters' start stopped writes for 6 s (2 of 2). By reading, that is the safety wait of R9 and R11 after a start.
- Before `upgrade finish`, with half of the ranges down, a paused TLS node took 2.9 s to serve again, against 0.1 s at 15a9483 (one run).
- `EIO` stops a node without a repair, and does not mark its store corrupt. A snapshot of one range that takes over 50 s can repeat while keys are deleted and the source's index is full.
- Clusters without `deployment_id` share one name for the bootstrap marker.
- An import with `--checkpoint-file` that gets no cursor warns, and rewrites a growing file for each 1,000 records. That costs only time: 2.5 ms at first, 8 ms after 10 million records, and 55 ms (8.6 MB) after 300 million, measured on the file alone. Fewer positions would let a changed source be written before it is noticed.
- The undiagnosed stalls of fault-testing.md, one-machine-runs.md and peak.md did not recur, nor did the change stream's gap of backup.md (24 runs).
- Twice, an untouched node answered `UNCERTAIN` 5 s after its link had flapped beside bulk writes, perhaps by `partition-delays-next-failover`. With mixed releases, one write took 2.9 s after a neighbor's crash.
- By reading, `purgeAtomically` holds `writeMutex` for a whole range (unmeasured with millions of keys), and `repairWrite` appends a purge without a timeout, so a full disk would hold a `ReadQueue` worker.
- By reading, `loadOrphanedCopy` returns `ErrCursorOutdated` instead of opening another cursor.
- Catch-up by snapshots seems to cost syncs per range: with one voter down and 256 snapshots, writes resumed after 4, 16 and 30 s at sync delays of 0, 150 and 300 ms (one CPU, under strace).
- Changes of users are untried while leaders are `storage_paused`. `config set` fails while every voter is.
- In 1 of 20 runs on saturated CPUs, a voter that rebooted during its candidacy stayed blocked in 48 of 64 ranges for 30 s, and 150 of 200 writes were `UNCERTAIN` beside it. If one node misses the end of the injected cut, the blockage is the same, but no write fails. It did not recur in 30 further reboots. In the simulator, syncs of 0.9 s at the voter that the blockage named give the same message and failed writes ([fixed since](bugs/slow-sync-blocks-rebooted-voter.md)), but in all 64 ranges, and the run's sync times are unknown. Repeated pauses gave [another blockage](bugs/stalls-hide-failed-voter.md), which is fixed.
- [At 40 sites](time-at-the-peak.md#what-stands-in-the-way): a preload in bulk mode reached 42,000 keys a second, where paced writes reach 80,000; and 81 writes of one generator at Warsaw failed after a voter's power loss.
  By reading, that preload may have run near the floor of the bulk rate, which is 500 units a second for each leader's shard: a queue or a late entry at any one of the 110 machines lowers the rate, and it then grows by only 4% a round for 5 s.
  The rates were not recorded. Ignoring a small minority of nodes would let bulk loads delay their reads, and was not built.
- A `bench` process whose read-back overlaps a later run reports that run's values as stale reads.
- The event loop's [blocking wait and priority](read-tail.md) have not run under a CPU quota, on a kernel before 6.12, or in a proxy with several threads.

## Leads of the last testers

None was reproduced.

- With the CA key on two machines, `node replace` may revoke only the predecessor's older certificates (by reading).
- A renewal sent 1.5 s early, to a voter whose partition had ended 0.4 s before, returned nil after 3.1 s. The exception for a node that is cut off may cover it.
- With one voter's TCP blocked, one write elsewhere took 3.07 s, in one of over 30 such faults. Three reads of hot keys took 208 to 360 ms around blocks of TCP or UDP.
- A node that `site remove` was removing answered `/readyz` with 200 around a `CLUSTERDOWN`. A `SCAN` got `ERR invalid cursor` during repeated `keyspace create`.
- Untried: the protection of a recreated lock after a leader of `ef148fdb` has overwritten it, and the time that the change stream takes to search a true gap in a long history.

## Weak checks

- Without `--require-targets`, the fault suite allows 1 s beyond the bounds of 2 s and 4 s. Only the simulator limits bandwidth, cuts one node's WAN path, or injects a fault at each step of a voter change.
- No test of package `resp` checks the default answer timeout: they also pass with one of an hour.
- The clock check of a new voter is untested in keyspaces of five voters. The cost of the hypervisor call in each read of a KVM guest is unmeasured.
- The markers of `full-index-refuses-overwrites` and `timeout-waits-for-silent-node` accept any size of the miss, which depends on the machine, and the first also timeouts.
- Some simulations pass only with their seed. Of seeds 2 to 6, all fail `TestNewLeaderSendsALargeEntryOnce` with a second copy from the leader, two miss a bound of `TestOverloadDelaysNoUrgentWrite` by under 1%, and seed 3 fails 191 writes of `TestPartitionBesideStarvedVoters`.
- `stalltest` repeats a test whose process was stalled, so on a starved machine it can hide an intermittent bug.
- The simulator does not check the confirmation of users. Only scripted scenarios trip its check of usable copies when a guard is removed; 400 random seeds do not.
- With its default value size, `TestLargeStoreKeepsEveryKey` also passes at 15a9483. `TestLargeStoreReplaysItsHints` does not.
- `TestReadsThroughOneFault` and `TestFailoverTime` have little margin, and every engine change shifts their seeds.
- Restore detection by preallocation is untested on ZFS and network file systems. No Go test covers its flag against `xfs_fsr`.
- The last recorded histories omit the cluster client port, `node replace`, slow or full disks and old proxies. Most of their reports of G10, G11 and B5, and one of G9, are untraced: the CPUs were shared, and that checker misjudges voter changes and overlapping faults.
