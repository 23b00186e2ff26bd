# Several engines in a node

**Problem.** Three voters took 17,800 writes/s with 1.5 cores each, whatever the machine had. In a profile about 60% of a voter's
CPU was inside the engine, which runs one call at a time. The Raft log took 4%, the store 6% and the UDP readers 6%, so those stayed as they were.

**Design.** A node runs several whole engines, and range *r* belongs to engine *r* mod the count. Finer locks in one engine were not built:
a grant must follow every earlier intent of its stream, so streams cannot be shared without a barrier. The shards share the connections,
the store's queues and one fsync. The memory budget is divided equally, and each shard derives its own health and clock witness.

**The count is not only in `cluster.toml`.** A file without the key may belong to an old cluster, which has one shard, or to a new one, which
should use its machines. So `bootstrap` chooses, and an empty node adopts the count with the cluster ID and restarts its engines.

## Results

`scripts/compare-writes.sh` at `b703089`, on an otherwise idle machine with 32 cores (AMD EPYC): three machines of 8 CPUs, 2 KB values, tmpfs,
512 ranges, 7 s after 8 s of warm-up (3 s for etcd). Thousand writes a second in each run, and the CPU per write at one machine:

| | 1,500 in flight | µs | 12,000 in flight | µs |
|---|---|---|---|---|
| etcd 3.7.4 | 24, 38, 40 | 139-146 | 26, 34, 40, and about 98 more failed | 140-204 |
| One shard | 28 | 68 | 62 | 43 |
| **Four shards, the default** | 46, 47, 48 | 51-58 | 92, 157, 161 | 39-53 |
| Four shards, 4,096 ranges | 41, 47, 47 | 68-73 | 100, 101, 107 | 55-59 |
| Four nodes of one shard on each machine | 55 | 119 | 139 | 51 |
| Four shards, `visibility.mode = 'none'` | 104 | 47 | | |
| 2 CPUs a machine, one shard | 33 | 32 | 60, 78, 81 | 20-25 |

Four nodes on a machine are about as fast as four shards. They need up to twice the CPU, and four times the ports and data directories.
The generator also opened four times the connections to them. The cause of the run with 92 is not known.

**Twice etcd's rate is missed at 1,500 in flight.** The limit is latency, with two thirds of the CPUs idle. A scheduled write takes the lead,
which follows the slowest entry of each 200 ms. Without scheduling the rate doubles.

**8 CPUs give twice the rate of 2, not three times.** A write costs half as much on 2 CPUs, even with one shard on both. Larger batches and fewer
moves between cores would explain that; neither was measured.

## What else was tried

Thousand writes a second, one run each. The first three rows are from the idle machine with another generator, the others from an overloaded shared one.

| Change | Result |
|---|---|
| A loaded shard collects calls for its utilization times 4 ms | Kept. 1,500 in flight: 35 to 44, and 106 to 72 µs. 12,000: 101 with 86 elections and 250 failed writes, to 158 with none |
| Eight shards instead of four, 1,500 in flight | 44 with both, and 78 against 72 µs. So the default is a shard for 2 CPUs |
| The same without collecting calls | 39 against 35 |
| No admission limit, 1,500 in flight | No gain: 25. Admission was the first guess, and wrong |
| TCP instead of datagrams | No clear gain: 26 |
| A lead of at most 7 ms without WAN delay | A loss: 21 and 23 against 25. A late entry is postponed by one and a half renewal intervals |
| The same, and no postponement within a renewal interval | No gain, 8 and 9 against 11, but the machine was too busy to trust that. Read p99 rose from 2.3 to 3.4-3.9 ms |

## Idle cost

Each shard renews its own leases. An idle world40 on the shared machine, which raises all CPU figures:

| Shards | Non-voter: share of a core; bytes sent a second | Voter |
|---|---|---|
| 1 | 3.4%; 13,200 | 17%; 131,000 |
| 2 | 4.8%; 25,400 | 29%; 255,000 |

So a cluster with non-voter sites got one shard by default, until the last section. Sending all shards' renewals in one packet was not built, and the
write rate and the read tail of 40 sites with several shards were not measured.

## Several shards by default with non-voter sites

Three voters and their non-voters with TLS and emulated delay. The clusters of a column ran at once on five contended CPUs, one run each:

| Shards | Idle non-voter, % of a core | Idle voter | µs per write at 5,000 writes/s: non-voter | Voter |
|---|---|---|---|---|
| 1 | 2.5-3.0 | 4.1-4.4 | 39 | 108-109 |
| 2 | 3.4-4.1 | 5.8-6.6 | | |
| 4 | 5.6-6.2 | 13-14 | 54 | 134-143 |

Four shards double the idle cost and add 40% to a non-voter's writes, so the default stayed for the time. Changing it for every cluster needs the shards to share their wake-ups
and packets: ticks on a common grid, one timer, and a transport that holds its messages until all due shards have run. That is not built.

## Large nodes get up to four

On separate machines, with three voter sites, one non-voter site, 8 CPUs and 16 GiB a node and up to 50% steal, one shard carried 40,000 of 60,000 writes a second. Four carried 55,700, for 20% more CPU time (one run each).
So the default failed the load that the product is for. `SHARD_COUNT=N scripts/measure-fan-out.sh` on 16 CPUs gave the cost at 7,500 writes a second, in µs per write. The third run had steal:

| Shards | Voter | Non-voter |
|---|---|---|
| 1 | 165, 152, 175 | 30, 28, 34 |
| 4 | 202, 192, 189 | 46, 43, 44 |

That is a tenth of a core at a non-voter, which matters on a small machine and not on one sized for the peak. `memory_limit` is the only statement of size that holds for every node, so `bootstrap` now allows a shard for every 4 GiB,
up to the four that were measured. The default of 2 GiB keeps one shard. **A large non-voter therefore idles at about 6% of a core, above the goal of 3%.**
Changing the count with the load was not built: all nodes must agree on it, because lease streams are ordered within a shard.
