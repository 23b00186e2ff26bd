# Where the check and the write stand against their limits

**Problem.** The goals for CPU time came from rooflines of minimal servers and sums of profile entries. This entry compares `7d80e06a` with them, and says which gaps are limits and which are only not closed.
[benchmarks-components.md](../docs/benchmarks-components.md#one-edge-node) has every run.

**Method.** A fresh virtual machine with 32 cores ran `b1d367f` and the new commit in turn, three times. To save time, two benchmarks ran at once on 16 CPUs each, except for the two of writes.
The edge had 15 s of warm-up and 10 s of checks; the reads had 20,000 keys and rounds of 2 s; the proxy had rounds of 5 s; the write rate had 7 s and 6 s, and the fan-out 20 s and 8 s.
`b1d367f` refused some writes in five of its nine runs of the edge and the fan-out, and the new commit none. The profiles are from eight CPUs of a shared machine.

## At or near a limit

| Measure | Evidence |
|---|---|
| A check: 36 µs, goal 35 | Level with Valkey. Beside writes, half of the loop's time is system calls and an eighth is TLS. A minimal server takes 27 µs |
| The proxy: 71 µs, goal 45 | System calls are 62% of its profile, or 45 µs, and the cipher 4%. So the goal needs fewer than two sends and two receives for a check. [Sharing a send](proxy-event-loops.md) makes reads wait for each other |
| A `GET` without a pipeline: 0.95 x Valkey, goal 1.3 | Its send, receive and poll are 75% of the profile. With no user code at all, the ratio would be about 1.25 |
| The check p99 with a clock bound of 1 ms, goal 1.5 ms | A read cannot choose between two values until the clock's interval has passed their boundary. [The model](coarse-grid.md) gives 1.66 ms for steps of 48 ms, and longer steps delay every write. The measured p99 is above this limit: see below |
| Writes with 1,500 in flight: 1.1 to 1.35 x etcd, goal 2 | Latency sets the rate, with 5 of 8 CPUs idle. Twice etcd needs 22 ms for a write, against 36. Without scheduled visibility [the rate doubles](shards.md), but reads then wait for writes |

## Not shown to be at a limit

**The edge's tail in these runs.** A clock bound of 100 µs did not lower the p99 in either version, so something other than the clock set it. I suspected the second cluster, which was wrong.
Alone on the machine and with 22 s of warm-up, `f8174db8` had 5.5, 5.7 and 4.7 ms, and `b1d367f` 3.0, 2.6 and 2.7. With the bound of 100 µs the new commit had 3.0 ms in both runs that finished. That is a regression.

**Most of it comes from the [event loops'](event-loops.md) wait that keeps the processor.** These are four rounds on a machine with almost no steal, with two clusters at once that swapped CPUs after each round,
and `WARM_UP_SECONDS=15 COST_SECONDS=2 ROUND_SECONDS=10`. A round has 125,000 checks; a temporary change of the generator recorded the time and latency of each.

| Build | Check p99 in ms | Thousands of checks over 1 ms | Cores | µs per check |
|---|---|---|---|---|
| `b1d367f` | 2.55, 2.58, 2.78, 2.78 | 5.7 to 7.0 | 1.12 to 1.21 | 46 to 53 |
| `345fc437`, the last commit without event loops | 4.08, 2.42, 2.60, 2.81 | 5.8 to 8.6 | 1.19 to 1.36 | 50 to 56 |
| `d2690433`, the first with them | 4.46, 15.99, 2.93, 2.95 | 9.0 to 12.4 | 0.98 to 1.03 | 35 to 40 |
| `470d1a77` | 4.33, 3.27, 4.00, 4.15 | 10.5 to 12.4 | 1.00 to 1.05 | 31 to 34 |
| The same without `heapfault` | 3.33, 3.44, 3.62, 3.51 | 10.7 to 11.5 | 0.98 to 1.01 | 33 to 35 |
| The same with `waitPolicy.chooseTimeout` always 0 | 2.94, 2.78, 3.28, 2.67 | 7.7 to 8.7 | 1.08 to 1.11 | 34 to 41 |

So a loop that always waits in the runtime's poller removes about 1.0 of the 1.3 ms, for 9% more CPU time. `da151706` makes that change, because the tail is the main job's number.
A second comparison, of three alternating runs, did not confirm the gain. Only its last pair had a quiet host:

| | Edge check p99 in ms | Edge cores | Proxy p99 at 25,000 checks a second | The proxy's µs per check |
|---|---|---|---|---|
| Before | 21, 14, 2.80 | 1.32, 1.35, 0.90 | 35, 583, 2.6 | 85, 87, 69 |
| After | 5.9, 7.3, 2.76 | 1.33, 1.37, 0.98 | 5.3, 3.2, 4.6 | 75, 74, 70 |

It is kept: the edge's p99 was lower in six of the seven rounds of both comparisons and equal in one, and the stalls under steal were shorter. Saturated nodes and the read benchmarks were not measured again.

Why the wait delays checks is not shown either. In every build, most checks over 2.5 ms fall into the same 20 ms of the grid's step of 48 ms, so the likely cause is that the goroutines which a step wakes compete with the loop for a processor.

These guesses were wrong:

- **Later writes, from relays or smaller margins.** Between 3,100 and 3,700 reads waited in every build, and at most 14 were slow.
- **Garbage collection.** Every build had 3 to 5 cycles in a round. Without the checks from 20 ms before a cycle to 250 ms after it, `470d1a77` still had a p99 of 3.2 to 4.4 ms, and `b1d367f` 2.5 to 2.8.
- **A change after `fd0cbfc4`.** In three other rounds, of which two had heavy steal, it had 4.3, 3.8 and 4.2 ms, and `470d1a77` had 5.1, 3.9 and 3.8. The [earlier 1.84 to 2.14 ms](coarse-grid.md) were at 2,000 writes a second.
- **The default `urgent_keys`,** which covers a third of these writes. Without it, the same three rounds had 3.9, 3.2 and 5.4 ms.

**An applied write: 17 to 20 µs, goal 10.** At 25,000 writes a second, its profile has no large part:

| Part | Share |
|---|---|
| Go's scheduler and monitor thread, for 4,500 context switches a second | 27% |
| The engine, of which decoding and prefetching are a third | 25% |
| The store, with its summaries and collection | 22% |
| Receiving, decrypting and assembling packets, with the WAN emulator's copy and timer | 22% |

The goal would need about half of each part. The scheduler's cost is per message, so it falls with the rate, and the emulator adds wake-ups that a real network does not have.

**A write at a voter that feeds seven sites: 163 to 177 µs, goal 50.** With card records at 5,000 writes a second, the engine is 29%, the scheduler and monitor thread 19%, sending 14%, compression 15% before
[the new encoder](block-encoder.md), receiving with the emulator 10%, and clients 9%. Much of it is per message: with one site and 30,000 writes a second, a write takes 49 to 56 µs.

**Writes have become dearer since `b1d367f`:** by 12% at such a voter, and the rate with 1,500 in flight is 14% lower. The edge's write p50 is 30 ms longer. No change was isolated as the cause.

**A pipelined `GET`: 0.82 x Valkey, goal 1.1.** The kernel is 46%, stalls of prefetch instructions 15%, and the two copies of the value 6%.

## Tried or considered

| Option | Result |
|---|---|
| Huge pages for the record cache's buckets, mapped at the start | Two instances of each build ran at once on one core, five times. A pipelined `GET` took 4 to 6% less, and a single one 0 to 7% less. Not kept: 1/64 of the cache becomes resident in an idle node, and the start grows with `memory_limit` |
| Huge pages for the Go heap | [A tenth of a write](packed-log.md), but a first touch inside a read takes longer than a check may. Not tried again |
| Profile-guided optimization | [0 to 4% of a read](read-path.md). Not tried on writes |
| Fewer system calls between nodes | They already use `recvmmsg` and segmentation offload, and are under 6% of an applied write |
