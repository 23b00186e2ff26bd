# Keyspaces: commands, clients and tools

[The nodes](keyspaces.md) store a regional keyspace only at its sites. That is not yet residency: in a prototype, an excluded site stored nothing, but forwarded a read
and returned the value. Hedges, fallbacks, `SCAN` and the data tools also choose sites by distance.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How does a client learn the keyspaces? | From `CLUSTER ROUTES`, which it needs before its first command and repeats twice a second | `CLUSTER MEMBERS` arrives after `Connect` has returned, so a first hedge could leave the region |
| A key that the home site does not serve | The client and the proxy refuse it without sending it | Routing it to the region would bring the value to the home site. Only `import` and `restore` do route so, because they already have the data |
| Keys of two keyspaces in one request | Refused by the client too | The request goes where its first key belongs, and would carry the others there |
| Health | One bit for each keyspace at a node | With one flag, a region that is cut off from the global voters would look down for its own keys |
| `SCAN` and `DBSIZE` | The keyspaces that the site serves. The cursor's tag names that set, and a client falls back only to sites with the same one | Covering only `global` omits keys silently at a site that has them. Refusing a pattern that spans keyspaces breaks `redis-cli --scan`. Without the tag, a cursor that moves to another site ends early |
| Backup and the change stream | One keyspace for each run. The client numbers its ranges from zero, so cursors, fences and data files keep their formats | One backup of all keyspaces puts every region's data in one location, and its cut would stop whenever one region does |
| What may a restore delete? | Only keys that both the backup and the target cover. The manifest lists the omitted prefixes | Otherwise `--overwrite` with a global backup would delete every regional key |

## Write latency

The median is [61 to 62 ms](../docs/benchmarks.md#regional-keyspaces) with round trips of 20 ms, and the target is 60. Three voter sites at that distance give the same figure without a keyspace, so the measurements here use those,
with their data in memory, on three CPUs. The latencies form two groups:

| Step, ms | Two writes in three: another site leads | One in three: the client's site leads |
|---|---|---|
| To the leader | 10 | 0 |
| [Ruling out a pause](bugs/write-outlives-machine-pause.md) of the leader's machine | 0 | A round trip: 20 |
| The lead: three hops of 10, 3.5 for flushes and syncs, 2 for the leader's clock interval, and 2.5 up to the slowest samples | 38 | 38 |
| To the next step of the grid | 0 to 12 | 0 to 12 |
| Until the clock is certainly past that step, and the reply | About 4 | About 4 |
| Sum | 52 to 64 | 62 to 74 |

So the writes that should be the fastest are the slowest, and the median is the 75th percentile of the first group.
The first guess was that late timers made batches miss their step, since they leave only 0.5 ms before it. In the steady state only 1 to 2% did.

Each change by itself, in three alternating runs of `bench --direct`. The first columns have 100 writes a second of uniform keys, and the last has 300 writes and 6,000 reads a second of Zipf keys:

| Change | Write p50 | Write p99 | Check p99 | Verdict |
|---|---|---|---|---|
| None | 60.9, 60.9, 60.9 | 77, 77, 77 | 1.92, 1.84, 1.89 | Kept |
| No check for a pause | 54.8, 54.3, 54.8 | 65, 64, 64 | Not run | It loses writes. It only shows the price of that rule: 6 ms |
| A grid of 6 ms | 56.3, 55.8, 56.3 | 72, 71, 72 | 2.14, 2.21, 2.50 | More reads meet a step, and wait for the clock |
| A lead without the leader's clock interval | 58.9, 58.9, 58.9 | 75, 75, 75 | 2.02, 1.98, 2.34 | That interval looks counted twice, but is the only margin for an entry that is later than the estimate |

Either of the last two meets the target, and takes the check p99 from below its own target of 2 ms to that or above. Checks matter more, so neither was adopted, and no time was found that serves nothing.
Writes under `visibility.unscheduled_keys` took 37 to 38 ms, and make the reads of their keys wait instead.

## Faults found by tests

- The first measurement had a regional p99 of 562 ms. The Go client shared its 16 connections to a node among all writes, and replies keep their order,
  so regional writes waited for global ones. Each keyspace now has its own connections.
- With users, a region that was cut off served its keys but refused its own export and backup: the admin port asked the global quorum whether the user was current.
  A request now names its keyspace, whose voters confirm the user, and the node serves only that keyspace's ranges. Tests without TLS could not show this.
- The packet capture first reported five packets at other sites. They were the test's own Redis commands: Linux gives connections of different processes
  the same local port if their peers differ. The capture now identifies a socket by both ports.
