# CPU cost of the engine

**Problem.** Every write is applied at 40 sites. The aim is 20 µs per write at a non-voter. At the baseline a non-voter
used 0.14-0.18 core at 600 writes/s and 750 reads/s.

**Design.** One lock for the protocol state of all ranges, entered on the caller's goroutine; readers use immutable
views. Sharding the engine was rejected: the lease streams carry all ranges of a node pair in one order, and a site
scales by adding nodes. [shards.md](shards.md) later reversed that.

| Change | What the profile showed | Gain |
|---|---|---|
| A dense filter for the four duplicate intents and watermarks; reviews only when due | 54 µs per write in the engine on a busy machine, nearly all cache misses on per-range state | Not isolated |
| The value log instead of Pebble | See storage-engine.md | With the row above, 0.14-0.16 to 0.09-0.11 core at 600 writes/s |
| A subscriber index hint at voters | The binary search was 7% of a voter | None: the cost was the cache miss, not the search |
| A timerfd instead of Go's timer | Go rounds a timer up to 1 ms when idle, and a waiting read depends on it | Not isolated |
| Datagrams for all channels | | A loss: voters went from 0.31 to 0.49 core. See transport.md |
| Flush intervals of up to 25 ms under CPU pressure | A voter's cost is per packet | Not isolated; adds up to 50 ms to a write |

## Fewer messages

With five voters and a 10 ms flush interval, a non-voter sent 500 messages a second and received 600, whatever the number of writes.
A longer interval would add to every hop of a write. But a scheduled write is as slow as its slowest path, and most pairs of a holder
and a voter are not on it. So the leader proposes once per step of the grid (32 ms in these runs, [later 48](visibility-grid.md)), and each acknowledgement, release and feed entry
waits for the next renewal or for a deadline. `TestSteadyState` on world40, at 1,200 writes/s:

| Deadline of acknowledgements; of delivery | Messages a second: median holder, voter | Write p50 |
|---|---|---|
| Before | 1,133; 10,440 | 447 ms |
| Batches and lazy intents from followers, no other waiting | 922; 8,309 | 454 |
| 0.6; 0.9 of the lead | 523; 5,242 | 480 |
| 0.7; 1.0 of the longest round trip | 636; 6,120 | 455 |
| **0.8; 1.0**, and half of the lead's margin | 544; 5,536 | 452 |
| 0.9; 1.0 | 488; 5,090 | 461 |

Shares of the lead failed: the holders measure the lead from arrivals, so the waiting fed back into it.

Half of the messages saved far less than half of the CPU. A profile of five non-voters at 2,400 writes/s, on a machine
where they took 65 µs per write: the store 14 µs, with compaction and checkpoints; intents and watermarks from five voters 12; the Go
scheduler 11; socket reads 7; the WAN emulator's sends 6. Forty processes share the caches, so each wake-up starts cold, and a node wakes
1,400 times a second. The 20 µs would need the store alone to halve and everything else to cost 13 µs, of which the idle renewals take 7.

## Cache misses and wake-ups

The targets for a 2 KB write are 60 µs at a voter of three and 20 µs at a non-voter. All figures below are from one shared 32-core virtual machine.

**Roofline.** At 12,000 writes/s, the work that any design needs took 5 µs at a voter for writing the log and the store, 3 for AES-GCM, and 6.5 for copies:
about 15 µs without socket calls, and 6.5 at a non-voter. The whole profile was 147 and 51 µs. The rest had two causes:

- **Dependent cache misses**, most of the engine's 65 µs. With 512 ranges each batch has one entry, so a write visits its range about ten times. Functions that only
  compare two numbers, such as `notifyWaiters`, took 1 to 3 µs per write.
- **Wake-ups**, most of the 42 µs in the transport and Go's scheduler. They cost per message, so the figure per write halves when the rate doubles.

Engine time per write was measured in the simulator: world40, 512 ranges, 10,000 writes of 64 bytes a second, and a timer around each call. The builds of a comparison
ran at the same time, once, which resolves about 5%. Forty engines share one cache there, which overstates the misses.

| Change, cumulative | Voter, µs | Holder, µs |
|---|---|---|
| Before, with the change to Raft below | 93 | 18.6 |
| Prefetch a batch of ranges, one level of pointers at a time | 74 | 12.1 |
| Log queries without reading entries, decoding with offsets, one allocation per entry: no gain while everything was still prefetched | 76 | 12.3 |
| 2.3 steps per write instead of 3.8, and subscribers of 64 bytes instead of 160 | 67 | 11.6 |
| Prefetch only what each kind of record needs | 57 | 10.5 |
| A new baseline, in which sources feed entries before their commit | 54 | 11.3 |
| Prefetch for those records and Raft's first level, and size the batch arrays | 51 | 10.8 |
| Share equal rosters, and prefetch the uncommitted entries: within the noise | 51 | 10.7 |
| Rejected: take Raft's output after each append, while its state is cached | 10% more | |

**Raft.** Each write caused a second, empty append for the commit index, which no voter needs, since all commit from durable acknowledgements. A leader now defers the
responses until its next proposal or its next check of the followers, which halves a busy range's Raft messages. A codec for the same protobuf bytes replaced reflection. The library and the codec
fell from about 25 µs to 13 without WAN delay, in separate runs; in one cluster of both builds with WAN delay, the voters' totals did not differ. What remains is misses inside
the library. Replacing it might save 10 µs, and was not tried.

| Change | Gain |
|---|---|
| The socket's goroutine queues a message for the engine, and handles it itself on a mostly idle node | In one cluster of both builds at 10,000 writes/s, with a prototype that always entered an idle engine: voter 91 µs against 102, non-voter 33.5 against 35.6. Idle non-voters of world8: 3.1, 3.9 and 3.0% of a core against 3.9, 4.2 and 4.1 |
| An origin sends proposals at most every 4 ms, or flush interval | Voters at 12,000 writes/s: 116-128 µs against 127-141, one run each |
| Rejected: a flush interval of at least 2 ms | None; it was already that long |
| Rejected: `Send` writes up to 2,000 messages a second itself, instead of 500 | Voter 99 against 91, non-voter 33.1 against 33.5 |
| Feed messages end at 96 KiB | Growing the outboxes was a fifth of the engine's time after a voter's failure. Not measured again |

Three voters with three CPUs each and one non-voter, one shard, no WAN delay, tmpfs, and 3,000 writes in flight, in three alternating runs:

| | Writes/s | Voters, µs | Non-voter, µs |
|---|---|---|---|
| `21712ce` | 8,000; 22,000; 15,900 | 149-177; 65-66; 81-88 | 53; 21; 27 |
| `ac92e91` | 23,100; 29,300; 24,400 | 58-64; 52-54; 57-58 | 23; 19; 22 |

The second build also has a new admission controller and the change history, and much of its gain is the higher rate. **Not solved:** at 10,000 writes/s
a voter takes about 90 µs and a non-voter 33.
