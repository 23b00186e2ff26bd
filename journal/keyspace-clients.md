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

With round trips of 20 ms, a write at a site that is not the leader needs 10 ms to reach it, a lead of 37 to 42 ms, half a step of the visibility grid (6 ms)
and twice the clock bound (2 ms). That is 55 to 60 ms before any processing. Four nodes with their data in memory, on three CPUs of a busy machine, had these medians
in four consecutive periods of 8 s, for nine sequential clients:

| Writes | p50, ms | p99, ms |
|---|---|---|
| Scheduled, the default | 65, 64, 63, 69 | 90, 86, 80, 93 |
| Under `visibility.unscheduled_keys` | 37, 37, 38, 38 | 54, 53, 56, 55 |

So the target of 60 ms is missed by 3 to 9 ms there, and by more with [eight nodes on those CPUs](../docs/benchmarks.md#regional-keyspaces). A grid of half the length would save 3 ms,
but double the share of a busy key's reads that wait for the clock. It was not tried, because checks matter more. Unscheduled writes make reads of their keys wait instead.

## Faults found by tests

- The first measurement had a regional p99 of 562 ms. The Go client shared its 16 connections to a node among all writes, and replies keep their order,
  so regional writes waited for global ones. Each keyspace now has its own connections.
- With users, a region that was cut off served its keys but refused its own export and backup: the admin port asked the global quorum whether the user was current.
  A request now names its keyspace, whose voters confirm the user, and the node serves only that keyspace's ranges. Tests without TLS could not show this.
- The packet capture first reported five packets at other sites. They were the test's own Redis commands: Linux gives connections of different processes
  the same local port if their peers differ. The capture now identifies a socket by both ports.
