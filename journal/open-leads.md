# Open leads

Suspicions and untested areas that independent testers (models) and the fixes' authors left. None is reproduced unless it says so. The reproduced bugs are the README's known issues.

## Designs left to try

| Known issue | Design | Obstacle |
|---|---|---|
| `undetected-restore` | A new inode before each acknowledgement closes the last 100 ms of a restore in place that truncates no file | Only without a reboot, unless it is synced. Built for the log alone: `cp -a` of a running log failed in 8 to 10 of 150 runs, and appends took 1.3 to 3.5 times as long. Preallocation closes the window for `cp` instead |
| `write-overload-of-slow-links` | Holders report their feed lag, and the commit window counts it | |
| `paused-voter-blocks-recovery` | Voter metadata overtakes the entries that wait for space | An answer describes the log in memory, which must then be durable |
| `paused-majority-fails-reads` | A leader proposes nothing during a pause | Voters do not report a pause |
| `raft-log-fills-small-disk` | Leaders limit writes in progress by the voters' available space, and a paused log frees compacted segments | Voters do not report their space, and a rotation needs some |

## Possible losses and wrong answers

- After a node's crash, ioredis sent the unawaited writes of one key to two nodes for up to 10 s.
- With the documented settings, slot moves reordered unawaited writes of one key (reproduced: ioredis 3 and node-redis 1 of about 47,000; none of 8,200 without moves).
- By reading, a steady writer may count as a bulk load after a short pause of its node.
- Jedis and Lettuce are untested, as are `WATCH` in the Go clients during slot moves, and libraries with TLS under faults.
- A cluster client with no connection since a move of slots misses keys in a scan if the node that gave its map has restarted (by argument; outside the promise's condition).
- Metadata that the hint bug of 15a9483 damaged decoded by chance in 11 of 12.9 million tries, before one further check.
- A chronyd behind a server with a `local stratum` below 10 is an ordinary wrong source.
- Not tried on real processes: salvage after a power loss or with hint files; a voter's restart with a cleared copy; file systems whose inode numbers change.
- By reading, a restart resets the age of tombstones. That only delays their removal, and the retention of a minute still applies above a quarter of the keys.
- A resumed `restore --dry-run` uses settled proofs, unlike the real run, so their lists may differ with a wrong clock or nodes of 15a9483. It is untried with TLS and restricted users.
- The purge of a damaged tombstone is untried during a delta install, after a forced recovery and at a non-voter.
- By reading, in a forced recovery both acceptors may install a snapshot at once, while the source's disk is lost.
- Under faults, 16 of 9,215 renewals, sent 1.5 s early, found the key expired, none before its deadline. They are untraced; [a fault at the origin](renewal-arrival.md) gives that symptom.
- `restore --overwrite` once created 2 keys that may have expired just after it began (K16). Two runs with later deadlines did not repeat it.

## Possible outages and delays

- Without a fully connected majority, writes get `UNCERTAIN`, and some partitions cause elections for as long as they last. One partial partition during `node abort` gave `UNCERTAIN`.
- Eight recorded runs on shared CPUs had 24 reports of late or failed requests and four failed exports, mostly untraced.
- With a lag of 20 s, `changes --timeout 10s` reported an unserved range after 152 s (one run).
- A paused node discards its copy even without room to fetch it again, and answers most reads with `TRYAGAIN` while it is far behind. Neither `recover` nor the move of a sole voter names the pause that it waits for.
- If the disk of an idle leader stalls for 3 s, reads included, a `PERSIST` from another node gets `TRYAGAIN` or `UNCERTAIN` (200 of 200 runs, in the simulator only). It waits for its record, and perhaps no log write reveals the stall.
- `DBSIZE` behind slow bulk writes gets `TRYAGAIN` at a node, since its 3 s include that wait. Later writes then fail too (reproduced: 72 and 157, against 4 without `DBSIZE`, and 59 at 15a9483).
- Once each, and not on repetition: the proxy refused a half-closed client's write behind `DBSIZE`; a graceful stop during proxied bulk loads gave 181 `UNCERTAIN`s after 20 s.
- In one run each: an `EXPIRE` pipeline with `CLIENT PRIORITY LOW` delayed single `SET`s at its node by up to 3.6 s at 400 Mbit/s; a voter with a `memory_limit` of 256 MiB reached 278 MiB.
- `repeatRedirection` may refuse a busy slot indefinitely if its client reloads an outdated map.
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
- With five voters and the links 0-1, 0-3 and 2-4 cut, 16 ranges had 26 to 76 elections in 42 s (14 of 14; also at 15a9483). `transferLeadershipIfDue` keeps returning a range to a voter that `hasWorkingLeader` then unseats. Writes took up to 1.99 s, and 3.26 s on busy CPUs, where no control ran.
- Twice, an untouched node answered `UNCERTAIN` 5 s after its link had flapped beside bulk writes, perhaps by `partition-delays-next-failover`. With mixed releases, one write took 2.9 s after a neighbor's crash.
- By reading, `purgeAtomically` holds `writeMutex` for a whole range (unmeasured with millions of keys), and `repairWrite` appends a purge without a timeout, so a full disk would hold a `ReadQueue` worker.
- By reading, `loadOrphanedCopy` returns `ErrCursorOutdated` instead of opening another cursor.
- Catch-up by snapshots seems to cost syncs per range: with one voter down and 256 snapshots, writes resumed after 4, 16 and 30 s at sync delays of 0, 150 and 300 ms (one CPU, under strace).
- Changes of users are untried while leaders are `storage_paused`. `config set` fails while every voter is.

## Weak checks

- Without `--require-targets`, the fault suite allows 1 s beyond the bounds of 2 s and 4 s. Only the simulator limits bandwidth, cuts one node's WAN path, or injects a fault at each step of a voter change.
- The simulator does not check the confirmation of users. Only scripted scenarios trip its check of usable copies when a guard is removed; 400 random seeds do not.
- With its default value size, `TestLargeStoreKeepsEveryKey` also passes at 15a9483. `TestLargeStoreReplaysItsHints` does not.
- `TestReadsThroughOneFault` and `TestFailoverTime` have little margin, and every engine change shifts their seeds.
- Restore detection by preallocation is untested on ZFS and network file systems. No Go test covers its flag against `xfs_fsr`.
- The last recorded histories omit the cluster client port, `node replace`, slow or full disks and old proxies. Most of their reports of G10, G11 and B5, and one of G9, are untraced: the CPUs were shared, and that checker misjudges voter changes and overlapping faults.
