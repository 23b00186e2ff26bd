# Event loops for clients

**Problem.** At 12,500 TLS checks a second, a check cost 47 to 57 µs of CPU time against Valkey's 36. Almost half of its profile was the Go scheduler: each request woke a
thread from the network poller, which woke another to look for work. [The first event loop](read-path.md#an-event-loop-per-core-rejected) had gained nothing at such rates, because it waited
inside that poller.

All figures are from five CPUs of a shared EPYC virtual machine with a load average of 5 to 25, so compare only within a table.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How to wait | A raw `epoll_pwait`, which keeps the processor. Sockets are duplicated out of the runtime's poller at `accept` | An ordinary blocking call, after which the runtime hands the processor on. Searching `/proc` for the runtime's epoll descriptor |
| Commands that block | The goroutine gives up the role of the loop and continues on its stack, so there is one command path | Returning the connection to its own goroutine before the command, which must predict every wait |
| Several cores | One queue. A loop starts for every 6 ready sockets or after 200 µs in the queue, and ends when another already waits | A loop for each core with fixed connections: each sleeps more often, and none can take another's work |
| Other goroutines | After 1 ms, the next wait goes through the runtime's poller, by a nested epoll instance. So does every wait below 2,000 requests a second, with one processor, or while most commands leave the loop | An extra processor, which changes `GOMAXPROCS` for the engine's utilization and ends its updates from the cgroup. The runtime's count of runnable goroutines, which misses events that nobody has polled |

A write's deadline assumes that input wakes its reader within 200 ms unless the input monitor is late too. The monitor therefore passes through the loops' queue in each round.
That also starts a further loop within 50 ms if a handler blocks without leaving.

`crypto/tls` writes while it reads, to answer a key update, and takes the lock of a writer that may be waiting for a slow client. A connection with such a writer leaves the loop before it reads.

## Results

`scripts/compare-edge.sh` with the edge on two CPUs, 12,500 checks and 2,000 writes a second, 2,000 cards and a Zipf exponent of 1.2. Three alternating rounds:

| | µs per check | Cores with writes | Check p99, ms |
|---|---|---|---|
| Goroutines | 47.4, 46.7, 51.0 | 0.65, 0.65, 0.66 | 2.21, 2.09, 2.10 |
| Loops | 34.4, 37.0, 36.7 | 0.51, 0.51, 0.58 | 2.06, 1.84, 2.14 |

One round with the edge on three CPUs gave 57.4 µs, 36.4 with loops, and 35.8 for Valkey. The profile is now 32% send, 18% sleeping and waking, 14% TLS receive, 9% encryption,
14% command and prefetch, and about 6% scheduler.

Other loads on three CPUs, as medians of three rounds, before and after:

| Load | Goroutines | Loops |
|---|---|---|
| Idle, % of a core | 2.09 | 2.04 |
| 1,000 MGETs a second, µs each | 130 | 112 |
| Pipelines of 16 on 200 connections: thousands a second; p99 in ms | 796; 11.7 | 800; 6.1 |
| 8,000 SETs a second, µs each | 182 | 186 |
| SETs on 1,000 connections, thousands a second | 28.2 | 27.1 |

Each write leaves the loop, which may be those 2 to 4%. They are within the variation between rounds.

### The timeout of the wait cost a tenth

The first version waited with a timeout of 1 ms. Its profile showed no timer cost, but the CPU time did. Presumably a timeout before the kernel's next tick reprograms the hardware timer twice, with interrupts
disabled. Cores at 13,750 checks a second:

| Timeout | Time slice | Cores |
|---|---|---|
| 1 ms | 1 ms | 0.56, 0.56, 0.58 |
| None | 1 ms | 0.51, 0.49, 0.52 |
| None | 5 ms | 0.50, 0.53, 0.50 |
| 5 ms | 5 ms | 0.51, 0.52, 0.51 |

So the slice stays 1 ms, and the timeout is 10 ms. When heavy traffic stops at once, one processor can be unavailable for that long, as with any goroutine that computes.

### Replies in bursts

With 6 to 64 sockets ready, each handler executes its commands, yields, and sends after the others have executed theirs. µs per GET of 2 KB on one saturated core with 48 connections, as the medians of
seven rounds in random order, in two runs. Single rounds varied by a factor of two.

| | No pipeline | Pipeline of 16 |
|---|---|---|
| Goroutines | 20.4, 14.2 | 3.12, 2.50 |
| Loops | 19.6, 13.5 | 3.01, 2.36 |
| **Loops and bursts** | 15.5, 13.0 | 2.59, 2.17 |
| Valkey | 16.6, 13.8 | 2.26, 1.92 |

Part of that gain is a loopback client that is woken less often. Before the bursts, half of a pipelined GET was the kernel and 12% was waiting for memory, and no other function exceeded 4%.
Not built: one prefetch for the keys of several connections, and io_uring, which gained a tenth in a minimal server at saturation and nothing at 12,500 checks a second.

## The clock wait's overhead was mostly the clock

Waiting reads ended about 0.45 ms later than a clock interval of ±1.17 ms explained. The guess was the timer, the request and two goroutines. The loop now repeats such a read itself, with none of those,
and the p99 fell by only about 0.1 ms.

Samples at the edge showed why. With a stated bound of 1 ms, the interval reached 1.16 to 1.61 ms into the past, 1.45 at the median, and 1.08 to 1.30 ms into the future. The quorum estimate adds the path's jitter,
up to 1 ms in the emulator, and 200 ppm of its best exchange's age. The loop's timer was 55 µs late at the median, so it now polls for the last 100 µs. The reads of one step then leave about 20 µs apart, oldest first.
More frequent clock exchanges would narrow the interval; that was not tried. The other remedy is [the grid](coarse-grid.md).

## Two faults of the first implementation

**Loops accumulated under saturation.** A loop ended only while another waited for events, and none waits while every poll finds some. Each handler that had left its loop, and each `AwaitDispatch`, therefore added one.
One CPU with 3,000 pipelining connections and 200 writes a second had 500 to 1,000 runnable loops, and a new connection got no reply in 15 s. A loop that finds the queue empty now ends if there are more
than `GOMAXPROCS` + 1. The same load then had 7 to 10 goroutines in loops or handlers.

**Any poll could consume the timer's event,** which comes 100 µs before the due time, but only the waiting loop polls until then. The scheduled handler then ran at the next event or `AwaitDispatch`.
Such a poll now sets the timer again.

The wait that keeps the processor was [removed later](speed-limits.md#not-shown-to-be-at-a-limit), because it lengthened the tail of checks beside many writes.
It [returned in another form](read-tail.md), once the cause of that tail was known.
