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
