# Mass expiry

Only an entry expired a key, so each read of an expired key was an entry, and so was each deletion. When 287,000 spending limits expired at one
deadline under 8,000 checks a second, the median check took 390 ms, and 5% of checks and freezes were refused.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| Expire by the holder's clock alone | A `PERSIST` that the leader evaluated before the deadline can arrive after it, and the key would return |
| Schedule ordinary deletions for the deadline | A million tombstones must reach every site within one lead, and 300 million cannot |
| One scheduled entry for each range that expires all keys up to its `visible_at` | Deadlines are rounded to the grid. Keys that expire continuously need 31 entries a second in each range. When R9 postpones that entry, reads either wait or return a key after its deadline |
| **A seal**: an entry that only makes the deadlines up to T final | A write in the last lead or so before a sealed deadline waits for it, and finds the key expired |

A seal separates the decision from the moment, so one entry serves many deadlines, each exact to the millisecond. It has no keys and no schedule, so R4 and R9 did not change.

A seal covers only earlier versions. A plain time would be simpler, but one seal from a clock far in the future would then expire every later key of the range.

Each node could reclaim expired keys by itself. Ordinary deletions of 256 keys cost about 30 bytes a key, and leave digests, incremental snapshots, `WATCH` and the
change stream as they were.

## What was not obvious

- A read needs two clock readings. It may take a key as absent by the time before its view, and as present only by the time after. With either reading alone, two
  reads of two keys can order the expiry and another write differently.
- A node without an upper time bound treats no unsealed deadline as near, so it must know the seals that it cannot use yet. That is why the intent carries T.
- A local `WATCH` of an expired key would be aborted by the later tombstone, so it remains an entry.
- The random simulation rarely reached a seal: its clients overwrote each key first, and the fault suite's keys lived too briefly. Both now have keys that last.
- An entry that waits for a sealed deadline can have a `visible_at` before its own command. A seed found the change stream using that as its timestamp.
- One deletion in flight for each range was about 500 keys a second, below the rate of id-keys in a cluster with 64 ranges.

## Results

world8 on 12 CPUs of a shared machine, with 8,000 checks and 200 freezes a second. Each row is one run. No request failed with seals.

| | Keys | Check p99 in ms before the deadline | In the first 5 s | From 5 to 20 s |
|---|---|---|---|---|
| No seals | 287,000 | 5.9 | 1,433 | 960 |
| Seals, up to 2,048 deletions a tick | 415,000 | 1.1 | 2.5 | 1.8 |
| The same, on a busier machine | 991,000 | 2.5 | 5.9 | 2.4 |
| **Seals, 10,000 deletions a second at each leader** | 1,000,000 | 2.9 | 5.0 | 5.3 |

Reads of other keys had the same tail, so what remains is the CPU time of the deletions. The last run still had 3.7 ms after they ended.

Without a clock source, a read waits for the width of the voters' time around the deadline, and for the unscheduled deletion of its key, as for any write.
