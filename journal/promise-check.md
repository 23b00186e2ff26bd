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
