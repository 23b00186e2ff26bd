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

**What remains.** At 2,400 writes/s and almost no reads a non-voter uses 0.13-0.15 core, or 53-63 µs per write. The
store takes 8-11 µs of that. Most of the rest does not depend on the number of writes: with five voters and a 10 ms
flush interval the node sends 500 messages a second and receives 600, and the WAN emulator wakes it once more for each
one that it sends. System calls and the scheduler are most of its profile. Only a longer flush interval would
remove that, and the write latency target leaves about 10 ms for it.
