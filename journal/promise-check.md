# Independent checks of the promises

Each check is model-written, shares no code with the fault suite, and is not in the repository. [The latest](#the-check-after-the-client-scripts-and-keyspaces) is at the end.
The first covered recovery, membership and clocks, and was written from the documents alone.

## Promises

- Reads and writes are linearizable, compare-and-set is atomic, and a refused write has no effect.
- No acknowledged write is lost if non-voters or a minority of the voters have an empty disk, a backup of any age, or the disk of a former host.
- If a majority loses data, the range refuses commands, and `status` gives the cause.
- After `recover --accept-data-loss`, every later write is read at every site. A node that returns gives up the writes that the range lacks.
  An interrupted recovery can be repeated.
- A fault during a membership change gives no wrong answer, and the change completes.
- Wrong clocks at any non-voters and a minority of the voters give no stale read and no early expiry. An expired key does not reappear.

## Method

`leasekv dev` ran world8 with 256 ranges, in four runs with two nodes per site, without TLS, on an overloaded machine; time bounds were not checked.
Clients at all nodes sent `SET`, `SET IFEQ` and `GET` on 1,200 keys with unique values, read each acknowledged write at every node, and read expiring
keys around their deadlines. Each run ended by reading every key at every node, except three that ended blocked before `recover` existed.
Each key's history had to pass the Gibbons-Korach zone test, with one rollback allowed per disaster. As a control, all eight nodes were restored
and rebooted, which no node can detect: the check rejected 360 keys.

| Commit | Runs | Episodes | Operations | Runs with a violation |
|---|---|---|---|---|
| `42fd7e6` | 4 | 41 | 1,892,610 | 0 |
| `f9a6e5a` | 5 | 20 | 1,480,437 | 0 |
| `dd0645d` | 3 | 22 | 1,163,455 | 0 |
| `08182d3` | 6 | 24 | 2,422,852 | 1 |
| `72c9671` | 3 | 6 | 678,636 | 2 |
| `30f7dd1` | 4 | 7 | 777,420 | 2 |

Of 8,415,410 operations, 6,468,413 were answered reads, 280,973 answered writes, 558,792 refused writes and 29,781 writes with an unknown outcome.

| Episode | Count | Violations |
|---|---|---|
| One or two voters restored or wiped: the whole directory, `store/` or `log/`, with or without deleting it first | 42 | None |
| Voters moved to a spare directory pair and back | 11 | None |
| Membership change with crashes and restores | 23 | None |
| Clocks wrong by up to two hours at all non-voters and two voters, with restarts, delay, partitions and pauses | 13 | None |
| A majority restored or wiped; from `08182d3` on with `recover`, also interrupted, concurrent and with sites cut off | 22 | None |
| `recover --destroyed` | 2 | None |
| Successive recoveries, with nodes down during the last | 7 | 5 episodes |

## Findings

These describe the commits above.

1. **An earlier recovery can override a later one.** Recover once. Stop one node, restore the others from a backup that predates that recovery, and
   recover again. When the stopped node returns, all ranges block at all sites. A further `recover --accept-data-loss` chooses the returned node's
   history, and discards the writes acknowledged since the last recovery, which at least five running nodes hold. If the returned node has seen two recoveries, the
   report also says that the ranges "keep every write that a node that answers has". The likely cause is that the new epoch exceeds only those of the nodes that answer.
2. **`recover` chooses copies at voters that are cut off from their peers,** if their admin ports answer. Those ranges did not serve until the partition
   ended, and the command named no cause in 60 s. With three paused nodes it had not finished after 60 s either; with three killed nodes it took 14 s.
3. **A backup copied over a data directory can prevent the start,** with `foreign file` or `data is corrupt`. That is safe, and an empty directory repairs it,
   but the messages do not say so.
4. `status` gave no cause for blocked ranges until `e731d72`.

## After the fixes

`recover` now keeps the history that served last and prefers copies that reach a majority, and the start errors name the repair. At `600b85d`, four runs
with 21 episodes and 1,423,175 operations had no violation. They include both kinds of successive recovery, each of which needed the further `recover`.

## The check after the redesign of recovery

A new model-written harness checked the commits from `24d7c42` to `0be14b3`. It shares no code with the product or the earlier check, and is not in the repository.
Its schedules come from the documents and from a reading of the code of R6, R8, R9 and the proxy. It adds these promises:

- Without `--destroyed`, at most one epoch of a range serves. `--if-lossless` loses no write, and exit status 0 means that every range serves.
- Pipelined commands keep their order per key, and take effect at most once, also when the node resubmits them, after `MOVED` and through the proxy.
- Every repeat of `ONCE` has the first reply. `WATCH` and `MSET` are atomic. A complete scan has every key that was acknowledged before it.
- An upgrade loses no write.

### Method

The harness started `leasekv serve` on world8 with 8 to 32 ranges, without TLS, on a shared machine whose load average reached 339 on 32 cores. It checked no time bound
except readiness within 60 s of a repair. A reboot is SIGKILL and an empty runtime directory, so unsynced writes survive it. A relay in front of the admin ports delayed and dropped
the requests of `recover`, and at those requests killed the command, or crashed, paused, partitioned or erased a node.

Each write is `SET ... GET` with a unique value, so it names its predecessor. Values then form chains, whose order is compared with real time and with
each pipeline's order. A key may roll back only during `recover --accept-data-loss` or a restore of the cluster, and once for each, so two epochs that serve together exceed the limit.
Counters show duplicates, and keys that are written once show losses and gaps in scans. Each run ends by reading every key at every node.

| Planted violation | Rejected keys |
|---|---|
| All nodes restored and rebooted | 172 |
| R9 shows an entry on one voter's promise; on none | 23; 34, each in 25 s |

The checker also rejects eight constructed histories, among them a duplicate, a reordered pipeline and two epochs.

| Faults | Runs | Episodes | Operations | Failed runs | Findings |
|---|---|---|---|---|---|
| Reboots during elections, also with values of up to 1 MB; crash of all nodes | 16 | 67 | 603,165 | 0 | None |
| A minority of empty, restored or superseded disks; moved and removed voters | 13 | 36 | 678,452 | 0 | None |
| `recover --if-lossless`, also during a voter change and repeated by a timer | 20 | 32 | 827,413 | 1 | 1 |
| `recover --accept-data-loss`, also successive, on both sides of a partition and with `--keep` | 54 | 66 | 2,525,011 | 9 | 2 to 4, and 6 |
| `recover --destroyed`, after which the named voters return | 5 | 5 | 148,153 | 1 | 7 |
| Upgrades from `35cd99b` and `5fa2a26`, also with a recovery; return to `5fa2a26` | 15 | 15 | 789,303 | 0 | None |
| Pauses of 2 s under bulk pipelines; hot keys | 7 | 24 | 1,600,063 | 0 | None |
| `MOVED`, cluster scans and the proxy | 20 | 75 | 2,646,988 | 4 | 5 |
| Postponed visibility with late holders, voter restarts and moves, and wrong clocks | 11 | 64 | 1,861,471 | 0 | None |

Of 11,680,019 operations, 10,057,289 were answered reads, 1,099,373 answered writes, 465,590 refused writes and 57,767 writes with an unknown outcome.
There were 251 runs of `recover`, 653 reboots, 14,441 repeats of `ONCE` and 15,955 complete scans. Two runs had the race detector, which reported nothing.
Two of the failed runs are errors of the harness: one started a proxy that the binary lacked, and in one a paused node got SIGHUP as the calling shell exited.

### Findings

| | Commit | Wrong result | Fix |
|---|---|---|---|
| 1 | `24d7c42` | `--if-lossless` lost acknowledged writes of 157 keys. A voter on its former host had reached no peer, so its log counted as intact | The plan compares generations |
| 2 | `24d7c42` | After a restore of all nodes, the plan chose one voter's later epoch over the history of seven nodes, and reported no loss | It asks for `--keep`, and counts the entries |
| 3 | `24d7c42` | `recover`, started right after a failure, took the last leases for service. It exited with status 0 while all ranges were blocked | It waits for the longest grant first |
| 4 | `4454b92` | An acceptor returned to its former host, and restarted the old epoch with two voters and two non-voter sites that had missed the fence. 97 keys were stale | `recover` must fence half of the non-voter sites, which are then no witnesses |
| 5 | `44e7fee` | The proxy sent a pipelined write to another site after a node's `UNCERTAIN` for the preceding one, which then overwrote it | It refuses writes behind any uncertain one |
| 6 | `8c50ac6` | One lost fence request made `recover` resume from a backup, and overwrite the only current copy | A run remembers the copies that have stopped answering |
| 7 | `faac483` | Three voters that `--destroyed` named were only paused. For 0.97 s after their resume, they gave stale reads of 64 keys and acknowledged writes | None. The documents require that such nodes are off, and R7 stopped them within its bound |

Reading the code found 1, 2, 4 and 5, and scripted schedules then reproduced them. The script for 4 exposed 3. Random schedules found only 6 and 7.
The scripts of 1 to 6 pass with the fixes. From `c2812d4` on, 56 runs with 148 episodes and 4,548,361 operations had no violation other than 7.
After the fix of 4, the schedules let two of the three non-voter sites answer `recover`, which otherwise refuses.

### Review of changed tests

Every changed or deleted test, simulator check and mutation from `5fa2a26` to `0be14b3` was read. No check of a client's result became less strict.

| Change | Assessment |
|---|---|
| `voter-returns-with-old-log` delayed snapshot chunks instead of dropping them | It hid a regression: the original failed. The transfer is fixed, and the fault restored |
| The mutation `r8-divergent-voter-takes-part` was deleted | Restored, with a unit test |
| `TestSteadyState` allows a median write of 525 ms instead of 475, and 1,000 messages a second instead of 900 | Less strict. Both limits rose with R9 |
| The test of the lead ignores a stall of 200 ms instead of 2 s, and that of `LeadTail` is deleted | They follow the new estimator |
| `stopped-voters-restart` ends with an operator | Less strict about availability, as the two phases require. Its check of the refusals remains |
| `read-during-grant-with-intent` is deleted | Unit tests now have its mutation. The original still passes |
| The simulator counts a source's uncommitted entries from its epoch's first entry, and takes a `WATCH` without a digest as absent after a loss | A read of such an entry, or of a key that exists, still fails the check |

## The check after shards, local expiry and the change stream

The same harness, extended, checked the commits from `c1feaa8` to `68ba7e3`. It adds these promises:

- An entry that is fed before its commit and then replaced is never read or streamed.
- No key expires early, an acknowledged renewal holds, and an expired key never returns (R10).
- A change of `lease_period` or `[visibility]` during faults gives no stale read (R11).
- One connection's commands keep their order per key in overload, also when its priority changes.
- `changes` prints every write in order for its key, with a time within its command, and not before it is visible.
- An export or a restore is a consistent cut at its time. A restore keeps the writes that follow its start.
- A revoked user reads at no node.

Of 176 runs, 111 set `shard_count` to 2 or 4. Only the runs with users had TLS. The load average of the shared machine was about 70 to 700 on 32 cores.
As before, the only time bound was readiness within 60 s, and no fault dropped unsynced writes.

| Planted violation | Result |
|---|---|
| The leader ignores seals | 25 rejected keys of 10,000 |
| The stream's times are 700 ms early | 5,170 reports, including both restores |

| Faults | Runs | Episodes | Operations | Failed runs | Findings |
|---|---|---|---|---|---|
| Leaders isolated with their holders; late holders; changes of `[visibility]`; hot keys | 17 | 99 | 1,246,284 | 0 | None |
| 2,000 keys with one deadline, with renewals, crashes and wrong clocks | 10 | 35 | 1,279,413 | 0 | None |
| `lease_period` from 1.6 to 10 s, with partitions and old or empty disks | 7 | 26 | 599,771 | 0 | None |
| Overload with mixed priorities; pauses under bulk pipelines | 10 | 32 | 1,554,911 | 1 | None |
| Elections, stutters, crashes of all nodes, lost disks and changed CPU counts | 21 | 67 | 534,716 | 2 | None |
| `changes` and `export` through those faults | 37 | 224 | 1,156,140 | 15 | 3, 4 |
| `backup create --follow`, `prune` and `restore --time` | 7 | 25 | 181,202 | 2 | None |
| Revoked users, with absent and restored nodes | 7 | 18 | 322,304 | 3 | 2, 4 |
| Upgrades from `35cd99b` and `5fa2a26`, also during expiry and before a backup; return to `5fa2a26` | 15 | 15 | 1,027,666 | 0 | None |
| `MOVED`, cluster scans and the proxy | 11 | 27 | 824,211 | 2 | 4 |
| Forced recovery and removed voters | 34 | 35 | 998,254 | 2 | 1 |

The 9,724,872 operations were compared with 336,875 lines of `changes`, 131 exports and 16 restores. Five of the failed runs are errors of the harness.
Five more missed the readiness bound while the load average was near 700 and syncs took up to 1.7 s, and a further run timed out without a result.
Those six scenarios passed at `68ba7e3`, with another seed. The last pass there had 36 scenarios, of which one failed, with finding 1.

### Findings

| | Commit | Wrong result | Fix |
|---|---|---|---|
| 1 | `68ba7e3` | A voter accepted one forced recovery, was restored from a backup, and accepted a second on the other side of a partition. It then returned to the first side with an empty disk. After the partition, two of eight ranges replaced the later epoch by the earlier one, without an operator. Acknowledged writes of 12 keys were lost | `fe79567`, with which 18 of 18 runs passed. Before it 7 of 9 failed; at `21712ce` none of 6 did. Both epochs had number 1, and `mayShareEpoch` accepted a recovery answer before its sender's ballot was known. With such answers dropped, none of 6 runs failed |
| 2 | `4fd7ac1` | A node that restarted with outdated users accepted a revoked password, and answered the waiting read 1.7 s after it had adopted the change | `379f497` confirms the users after a start. A node that was paused during the change still answered such reads 0.3 s after its resume; the harness now allows 3 s there |
| 3 | `4fd7ac1` | After SIGKILL of all nodes, `changes` ended with `no longer retained` in 11 runs. The three sites that it asked had skipped one entry with a snapshot, which other voters still had | `095a852` searches the voters' histories. Two runs with 60 such crashes then passed |
| 4 | `db58ea7` | A voter that reached its peers late chose its grant duration from the round trip to itself. Congestion postponed the correction, so it had no lease after 60 s | `263c752`, confirmed with the simulator's reproduction |

### Review of changed tests

This covers the changed and deleted tests, simulator checks and mutations from `21712ce` to `68ba7e3`, and `8901523` and `0731eee`. No check of a value that a client reads became less strict.

| Change | Assessment |
|---|---|
| `TestGrowthResumesSoonAfterOneStall` replaces two tests of the rate controller | Less strict: 1.1 times the rate after 5 s instead of 1.3 after 2 s, and no upper limit. It follows the new controller |
| `TestLastingPartialCongestionDoesNotLimitRateForEver` runs more rounds | Less strict about the time to double, and adds an upper limit |
| The simulator takes the error for cluster version 7 as a refusal | Slightly less strict, because it also does so at version 7. A refused write must still have no effect |
| The idle check ignores the messages of a removed node | Less strict only for a node that the real transport stops. The members' answers still count |
| The simulated operator resets a restored short `lease_period`, and corrects clocks before it requires a cut | Less strict about availability, only if no disk has the latest settings, or if no majority of the voters is up with a correct clock |
| The clock check also samples the engine's interval | Stricter about early expiry. The tolerance grows only to the interval that the engine uses |
| `delayLostVote` keeps one lease link of the candidate | As strict: the scenarios still detect the three mutations of lost votes |
| Two tests of flapping voters, and the test of the backoff | They follow the new state machine, with exact delays. A holder's longest backoff is now 3 s instead of 16 |
| The fault suite's margin for a check | Stricter: 100 ms plus ten times the slowest idle read, up to the former 1 s |
| The tests of `visibility.postpone` and `TestClusterOfFormat2IsUpgraded` are deleted | The setting is gone, and an upgrade test opens the same fixture |
| Three admission tests have moved; two RESP tests and a TLS test have changed fixtures | As strict |

The timestamp check of the simulator has two exceptions, which [the documents](../docs/changes.md#guarantees) state. Each allows only a time that is too early,
by the measured uncertainty. Their use in 500 seeds, for changes with a known writer:

| Case | Changes | Needed the tolerance |
|---|---|---|
| No tolerance | 17,093 | |
| The cluster may have been a sole node | 306 | 225 |
| Some holder's interval was wide | 7,228 | 60 |
| Unchecked: no user, in a run that starts at version 6 | 6,299 | |
| Unchecked: any number of wrong clocks | 2,566 | |

Both exceptions are broader than the rule. The first applies to the whole run of a cluster that ever had one site, and the second takes the interval of any holder instead of the leader's.
Seeds 2 and 4 still detect the two mutations of the timestamp.

## The check after the client, scripts and keyspaces

This check covers the promises of [guarantees.md](../docs/guarantees.md) and of the pages on the features since `b1d367f`. It found no lost write and no wrong answer.

### Method

Each node is a `leasekv serve` process in its own network namespace. The harness forwards their IP packets with round trips of 68 to 300 ms, scaled by 0.3 or 0.5 in the short scenarios.
Clients use three paths at once: a node's client port, a proxy, and the Go client. A fifth of the Go client's calls get a random timeout or cancellation. The load is 3,000 to 4,000 commands a second on 16 ranges.

| Scenario | Cluster |
|---|---|
| Keyspace | Seven sites, five voters, and a regional keyspace at three sites |
| Relays | Five sites with two copies each, three voters, regional relays, TLS and an encrypted backup |
| Standby | Two voter sites are killed, standbys replace them, and a third is killed |
| Changes | Voter moves, and changes of `copies_per_site`, `lease_period` and `[visibility]` during faults |
| Residency | Two shards, and a keyspace with `lease_transport = 'tcp'`, because datagrams are encrypted even without TLS |
| Rolling upgrade | The real `b1d367f` is replaced under load. Its `changes` and `backup create --follow` stop halfway, and the new release resumes both |
| Full stop | `35cd99b`, `5fa2a26`, `15a9483` and `b1d367f` each write data directories, and are killed or stopped under load |

The 417 faults of the run at `45aaa282` were 105 kills, stops and reboots, 7 restarts with an empty disk, 6 with an earlier copy if there was one, 35 pauses, 79 cuts of links or protocols, 32 periods of loss, jitter or delay,
18 cuts between a node and its clients, 2 overloads, 100 kills or pauses of a proxy, and 33 kills of `changes` or `backup create`.

### Safety

The counts are those of the same run. A control run falsifies a sample of the recorded replies, and each check rejected it; the two on earlier releases make the same comparisons as two others.
The linearizability checker also rejects 15 constructed histories, and decided every recorded one.

| Promise | Check | Count |
|---|---|---|
| Acknowledged writes survive, and refused ones have no effect | Keys that are written once, and perhaps deleted once, are read at every node at the end | 347,775 reads |
| Reads, writes, compare-and-set, `INCREX`, `MULTI` and `WATCH` are linearizable | A search for a linearization of each history on two keys. It also enforces pipeline order, the order after `UNCERTAIN`, and the 4 s after a lost connection | 94,947 operations |
| The Go client and the proxy give no stale read, double write or reordered write | The same search | 79,265 and 83,629 |
| Scripts are linearizable | The same, with the commands inside `EVAL` and `EVAL_RO` | 65,458 |
| No key expires early or returns | The same, with TTLs of 20 ms to 3.6 s | 75,529 |
| A regional keyspace is linearizable | The same | 30,490 |
| An urgent freeze is seen everywhere | The same, with reads during the write, and one at every node just after its reply. Leaders left 1,499 writes unscheduled | 61,337 |
| Hot keys | No counter falls below an earlier reply, exceeds the increments sent, or returns one value twice | 577,173 replies |
| Order per key | Pipelined `SET ... GET` names each write's predecessor. In an overload, `INCR` does, also in bulk mode | 172,776 writes |
| `ONCE` | Repeats at other nodes, some concurrent, have one reply | 8,521 repeats |
| `CLIENT DEADLINE` | A delayed write is abandoned at its deadline, and must not overwrite the next one | 2,654 pairs |
| A purchase exceeds no limit, is debited once, and fails on a frozen card | Twenty concurrent runs of [purchase.lua](../examples/purchase/purchase.lua) for each card. Each amount has its own low bit, so a total names the purchases in it | 10,800 purchases |
| A renewal over 5 s early finds its key, and an acknowledged one holds | `PERSIST`, and a read after the old deadline | 2,667 renewals |
| Compression changes no value | Strings and hashes, some hot and changing, are compared byte for byte. The stored ratio was 3.2 | 602,378 values |
| Regional data reaches no other site | A search for a marker in the TCP packets between nodes, all packets of proxies and clients, and all files and logs. It was found 33,643 times at the keyspace's sites | 1,583,530 packets |
| `SCAN` lists each lasting key once | Its pages go to different nodes | 116 scans |
| The change stream is complete, ordered and never early | Each acknowledged insertion, deletion and increment has a line, with a time within its command. Sampled lines are read back. The last lines equal an export | 260,202 lines |
| An export or a restore is a cut | One instant must explain every present and absent key. For a restore, into a new cluster, it is within 3 ms of `--time` | 91 exports, 30 restores |
| A backup of `b1d367f` restores exactly | The same | 3 restores |
| Earlier data directories open whole | Every key is read at every node | 83,648 reads |

Relays, exclusion and standbys have no answers of their own, so these checks cover them. The nodes counted 195,918 relayed entries, 82 suspensions of relays, 22 exclusions, 4 automatic voter moves, 1,656 elections and 621 snapshots.

### Timing

Two clusters at a time shared four CPUs of a machine whose load average was 40 to over 1,000. A *stall* is a sleep of 5 ms in the harness that took over 60 ms.

| Commit | Commands | Faults | Safety violations | Stalls | Missed time bounds |
|---|---|---|---|---|---|
| `d01c1748` | 1,884,175 | 228 | 0 | 27 | Write resumption 2, local reads 5. Twice the stream did not print the last write within 20 s |
| `58227957` | 2,071,446 | 282 | 0 | 489 | Write resumption 9, local reads 11, refusals at healthy nodes 4, exclusion 1, rolling upgrade 1 |
| `09c7ac5a` | 2,289,933 | 363 | 0 | 124 | Write resumption 2, local reads 7, and two reads through a proxy that took 4.25 s |
| `45aaa282` | 2,643,975 | 417 | 0 | 28 | Local reads 3, all in the relay scenario |
| `13fc01ec`, the relay scenario alone | 631,503 | 70 | 0 | 2 | None |
| The engine of `22c62842`, on eight CPUs beside other tests | 2,577,283 | 354 | 0 | 19 | Write resumption 1, local reads 4. Two exports failed |

The misses follow the stalls, and the node logs that were read report a lack of CPU time, which the promises exclude. The slowest write resumed 3.0 s after its fault.
The keyspace scenario at `45aaa282` had no stall: there, writes resumed within 1.21 s of the last fault, and no idle key took over 27 ms to read at an untouched site.
In the whole run at that commit, isolated nodes refused 325 reads promptly, 428 renewals 1.6 s early found their keys, three slow sites were excluded, and writes continued with two standbys and three dead voters.

The two delays of the stream were simultaneous, in separate clusters, at a load average of 1,000. Their cause was not established. The likely one is the sync of the cursor file on the shared disk, and they did not recur in 29 further clusters.
Two other reports were errors of the harness: it blamed an episode for writes that the next one had interrupted, and it sent a write on a pooled connection to a process that had exited.
With that corrected, two rolling upgrades to `baf7d82c` failed none of 3,905 writes at the other nodes.

### Not checked

- Power loss. A reboot here is SIGKILL and an empty runtime directory, on tmpfs, so unsynced writes survive. Nor were disks slow, full or corrupt.
- Wrong clocks and paused machines, forced recovery, users and certificates, cluster clients and `MOVED`, `DBSIZE`, `import`, `backup prune` and S3.
- Added and removed nodes, changes of keyspaces, forwarding keyspaces, and backups of a regional keyspace.
- That `EXEC` returns nil only after a conflict, since the documents allow it in outages; and a renewal just after a burst of writes.
- The residency of datagrams between nodes, which only the search of files covers.
- The brief's scale, and its 5 ms. [benchmarks.md](../docs/benchmarks.md) has those.

## Seeds and regression scripts

On the engine of `22c62842`, seeds 2,000,000 to 2,049,999 of `TestSeeds` had no wrong answer or lost write. Seed 2045829 left a node unready; that is [fixed since](bugs/former-voter-keeps-short-grant.md).
Of 157 scripts that reproduce earlier bugs on real processes, one failed unexpectedly, with a [peak above `memory_limit`](open-leads.md). Two needed a second run, because their loads were too slow on busy CPUs.
