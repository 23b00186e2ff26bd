# CPU cost of the engine

**Problem.** Every write is applied at 40 sites. The aim is 20 µs per write at a non-voter. At the baseline a non-voter
used 0.14-0.18 core at 600 writes/s and 750 reads/s.

**Design.** One lock for the protocol state of all ranges, entered on the caller's goroutine; readers use immutable
views. Sharding the engine was rejected: the lease streams carry all ranges of a node pair in one order, and a site
scales by adding nodes.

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
and a voter are not on it. So the leader proposes once per 32 ms step of the grid, and each acknowledgement, release and feed entry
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

**What remains.** Half of the messages saved far less than half of the CPU. A profile of five non-voters at 2,400 writes/s, on a machine
where they took 65 µs per write: the store 14 µs, with compaction and checkpoints; intents and watermarks from five voters 12; the Go
scheduler 11; socket reads 7; the WAN emulator's sends 6. Forty processes share the caches, so each wake-up starts cold, and a node wakes
1,400 times a second. The 20 µs would need the store alone to halve and everything else to cost 13 µs, of which the idle renewals take 7.
