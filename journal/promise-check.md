# An independent check of the recovery, membership and clock promises

The check is model-written, from the documents alone. It shares no code with the fault suite, and is not in the repository.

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
