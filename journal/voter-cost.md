# A write at its leader and the other voters

**Problem.** A write took 163 to 177 µs at a voter that feeds seven sites, against a goal of 60. Three voters without distance took 1.1 to 1.35 times etcd's writes with 1,500 in flight, against a goal of 2.
At 40 sites the busiest engines were saturated at 95,000 writes a second.

**Roofline.** About 30 µs: 8.3 copies of 2 KB at 2.9 µs for encryption and sending, and 6 for the log and the store. That is a sum of profile entries, and was not built.

**Method.** Unless stated, the figures are from five CPUs of a shared EPYC virtual machine with a load average of 50 to 150. Separate runs differ by 10% there, so the builds ran as the three voters of one cluster,
with equal round trips, three non-voters each and 5,000 Zipf writes a second, and changed places between runs. That resolves about 3%.

## Where the time goes

| Share of a voter's CPU time | Three voters at 5,000 card records a second: 154 µs | 40 sites on separate machines, 120,000 writes a second |
|---|---|---|
| The engine, with its own compression of urgent writes | 39% | 29% |
| Of the whole: the Raft library and its adapter | About 6%; 13% in a saturated closed loop | About 2% |
| Compression outside the engine | 9% | 5% |
| Sending and receiving, with the WAN emulator | 21% | 43% |
| Go's scheduler and monitor thread | 12% | 5% |
| Clients | 8% | 4% |

The engine's profile is flat: no function has over 5%. Its cost is per batch of a range, and at 5,000 writes a second and 512 ranges a batch has 1.7 entries. Counters showed 3.6 steps, 6.3 published views and 2.8 ticks
for each batch, and each finds the range outside the processor's cache.

**At 40 sites it is the edge engines that saturate,** not the voters'. Their utilization was 0.66 at the median and 0.95 at the 90th percentile, against 0.61 and 0.78 at the voters, because an edge node applies all 512 ranges and a voter had 128.
An edge engine used only about 0.4 cores; the rest was time without a processor.

## Changes

| Change | Gain |
|---|---|
| An admitted proposal joins its batch without a step, and values share a compression task until shortly before the batch | 1,480 tasks instead of 3,000 in `TestBatchSharesCompressionTasks`, with the same mean latency. Compression and its tasks fell from 17.1 to 14.8% of a voter in one profile, but that voter's total did not |
| The intents of a batch are appended to each holder's stream at once | They were 1.3% of a voter at 40 sites. Not measured alone |
| The array of Raft's messages no longer escapes to the heap | 9% of the bytes that a voter allocates |
| Those three together | 130, 137 and 125 µs against 130, 148 and 127: 3%, which is the limit of the method |
| Holders prefetch the entries of a batch and the pending promises, merge the promises in one pass, and reset a record's reader in place | Those lines were a sixth of an edge engine. In the simulator with 40 sites and paused holders, handling messages took 17.7 and 18.3 s against 18.6 and 19.4. Sixty seeds have the same fingerprints |
| One `IntentRun` record for consecutive entries of one key each, from cluster version 10 | In the simulator with 40 sites, values of 600 bytes and the peak's rate for each range, a voter sends its holders 253 MB instead of 278. The engines' time fell by 2%, within the noise |
| A shard collects calls for a sixteenth of the lead, instead of 4 ms | Below |

## The 36 ms of a write without distance

A write takes the lead, half a step of the grid, the clock's interval of 2.3 ms, and its way to the leader. A pipelined client also waits for the slowest of twelve leaders, because its replies are in order.
The median entry was ready after 8.4 ms, but the lead was 22: it follows the slowest entry of each 200 ms.

These are single runs of the setup of `scripts/compare-writes.sh`, 4 s after 6 s of warm-up, on an otherwise idle machine with 32 cores. Runs with over 1.5 cores of steal are left out. etcd was not run; it took 35,000 to 40,000 before.

| Variant | Thousand writes a second | µs | Median entry ready, ms | Mean wait for visibility | Late entries |
|---|---|---|---|---|---|
| `b1d367f` | 46.6, 45.9 | 73, 76 | | | |
| `ef148fdb` | 27.1 on fresh memory, 45.0 | 110, 76 | | | |
| Before the next rows | 38.2, 46.7 | 72, 61 | 9.1, 8.4 | 21, 22 | 0.6%, 0.4% |
| Shards collect no calls | 59.9 | 67 | 5.2 | 16 | 0.6% |
| That, with a flush interval of at least 1 ms | 55.1 | 68 | 6.9 | 17 | 1.4% |
| Shards collect only clients' calls | 57.0 | 71 | 5.7 | 17 | 0.2% |
| That, and the lead is the fourth highest of eight buckets of 50 ms | 81.8 | 64 | 5.8 | 12 | 1.2% |
| The same with half the grid; with postponements 20 ms later | 77.0; 79.1 | 72; 64 | 5.4; 5.6 | 11; 11 | 1.4%; 1.2% |
| That lead alone, with the later postponements | 48.6 | 68 | 9.9 | 19 | 0.3% |
| The fourth highest of buckets of 200 ms, with the pause for all calls; only for clients' | 36.3; 66.8 | 66; 68 | 9.2; 5.8 | 21; 14 | 7.7%; 4.7% |
| Two shards; eight that collect only clients' calls | 34.9; 46.7 | 62; 92 | 12.5; 4.5 | 27; 18 | 0.3%; 0.8% |

So there are two waits: the shards' pause before each of an entry's four hops, and the lead's margin. The pause [pays with distance or a backlog](shards.md), and both lengthen the lead, so it is now a sixteenth of the lead.
The final forms were measured only on the five shared CPUs, with two shards and 150 writes in flight, in turns:

| Build | Writes a second, uniform keys | Read p99 in ms beside Zipf writes, six runs | Median p99.9 |
|---|---|---|---|
| Before | 3,195, 3,441, 3,394 | 6.6 to 9.2, median 7.4 | 14 |
| **The shorter pause** | 3,714, 4,186, 4,298 | 7.2 to 9.9, median 8.8 | 17 |
| Also with buckets of four leads | 4,855, 4,963, 4,006 | 6.4 to 9.1, median 7.7 | 16 |

With Zipf keys no build wrote faster. The reads there wait mostly for a CPU, so these runs neither show nor rule out a cost to them.

**The shorter buckets are not kept.** They would reach about twice etcd's rate, but by making about three times as many entries late, and a read of such a key waits. They would also change regional keyspaces, which were not measured.
The commit "Shorten the buckets of a short lead" has them.

## The regression since `b1d367f`

In one cluster of both releases, a voter of `ef148fdb` took 142 µs against 132 and 133. No commit explains it, and it was not bisected. Of the 680 additional samples in 8,100, proposing had 92, sending 90,
clients 75, the emulator 74, decoding proposals 59, ticks 42, feeds 35 and views 33. The only new function of any size is `packLogs` with 55, from `b928b35b`, which shortens garbage collections.
Proposing has since gained the key activity of `1cd37163` and the pause check of `f3076d83`.

The 14% lower rate did not repeat as a fixed difference: the same build took 27,000 and 45,000, and 39,600 under steal beside 45,900 for `b1d367f`. A stall that spans two buckets raises the lead for 1.6 s, and the first touch of memory causes such stalls in a virtual machine.

## Tried and rejected

| Option | Result |
|---|---|
| A Raft of our own on the range's log, in the commit "Run Raft directly on the range's log" | It allocated nothing, and matched the library after every input in 8,000 random runs. A voter took 142 µs against 149 and 148, and with card records 145 against 147 and 144. I had chosen it from the closed loop's 13%; at 40 sites the library is 2%, which does not pay for a second implementation of consensus |
| Profile-guided optimization | 148 µs against 146 and 145, and the build takes three CPU minutes |
| Huge pages for the Go heap, collapsed in the background | 121 µs against 126 and 127 in one run. The effect on reads was not measured |
| A sole shard collects calls too, for up to 4 or 10 ms | 0 to 6% less in eight runs. It would delay the releases that reads wait for |
| Not waking a poller before an inline call | 137 and 124 µs against 134 and 132 |
| Leaving writes of unread keys unscheduled between near sites | Not built. The first read of such a key would wait, for a whole lease during a fault |
| Omitting a value that the same batch overwrites | Not built. The change stream needs every value |

## What stands in the way

A voter still takes about 130 µs in the setup above. To reach 60, each of the engine, the transport, compression and the scheduler would have to halve, and the engine has no large part left.
Its cost falls with the entries of a batch: the same engine is 29% of a voter at 40 sites. Fewer ranges would have that effect at low rates, but their count is fixed when a cluster is created.

The default shard count is unchanged. Four shards instead of two would halve the load of an edge engine, and add messages; only a run on separate machines can weigh that.
