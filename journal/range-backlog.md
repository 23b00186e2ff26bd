# A write costs the same at any backlog

800 connections kept 32,000 increments of one hash tag in progress, on four nodes that shared four CPUs. The engine's work for each write grew with the writes in flight,
so a backlog made itself longer ([the bug](bugs/hot-tag-stalls-every-range.md)).

## Steps

Each row adds to the previous one, and is one run of 30 s on a shared machine with a load average of 50 to 70. The runs vary by more than the last rows differ in rate.

| Build | Keys | Writes a second | `UNCERTAIN` | Failed reads of other ranges | Slowest read |
|---|---|---|---|---|---|
| `ef148fdb` | 20,000 | 2,600 | 105,458 | 9 | 3.9 s |
| The leader indexes its log by key, and keeps the seals as a value | 20,000 | 22,200 | 0 | 0 | 0.75 s |
| Intents in runs of one term | 20,000 | 61,600 | 0 | 0 | 0.54 s |
| The same | 1 | 38,900 | 55,050 | 2 | 5.1 s |
| The packed log in chunks | 1 | 44,100 | 0 | 0 | 0.51 s |
| A bound on uncommitted entries, and summaries for reads | 1 | 48,800 | 0 | 0 | 0.03 s |
| The same | 20,000 | 45,700 | 0 | 0 | 0.07 s |

The failure with one key was not a search. In its profile, the reallocations of the packed log's array were the largest item of the engine, mostly as page faults, and all voters reach each size together.
The machine's host was also slow to supply pages then, so the array may not be the whole cause.

## Choices

- **The leader's index** is a map from each key to its latest write. It is filled only when a request needs records, so a range with only blind writes pays nothing. It keeps the entries after the oldest load of a queued proposal.
  A proposal whose load is older than the index loads again, so no answer depends on that bookkeeping.
- **Protected expirations are not stored.** A stored value would have to follow each later write of its key. With the index, computing it is one lookup for each key, without an allocation.
- **Intents** are runs that grow only at their end. One list for each term would not cover a voter that announces earlier intents of the same term after another voter's later ones.
- **Reads** use immutable views without a lock, so they cannot share a map. Every 128th entry and intent of a backlog has the sorted key hashes and the earliest time of its block, and a search skips the blocks that cannot match.
  That divides the work by about 100, and the bound below limits the rest. A range with fewer than 128 writes in flight builds no summary.
  A concurrent hash table was rejected by argument: the chain of a hot key has every write in flight, and a read needs an old one.
- **The bound** is 24,576 uncommitted entries. Beyond it proposals wait, and only twice as many are refused, because a refusal at once would fail a burst that drains in 200 ms.
  A holder now keeps 65,536 intents before it gives up its lease; at 90,000 writes a second the former 32,768 were 360 ms.

## What remains linear

Each step of a leader passes over its admitted proposals, and each seal or scan over its waiting ones. Those queues hold at most 3 s of writes, so the cost for each write is bounded.
An origin removes a refused write from the middle of an array. A barrier for `SCAN` passes over the pending writes once.
