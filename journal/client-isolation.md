# One client's traffic hurts only itself

All figures are single runs on a shared 32-core machine whose load average was 10 to 120. Counts are reliable, and times are upper bounds.

## Clients that do not read

Five connections that pipelined 36,000 GETs and read nothing took the whole memory budget. Every waiting reply above 4 KiB was then
discarded, and every other pipeline ran one command at a time.

A threshold proportional to the free memory, as in the buffers of switches, was rejected on paper: memory that a client does not read
never drains, so each further client takes a fixed fraction of the rest, and fifty leave nothing. Instead a connection must leave free
16 times what it holds, up to half of the budget, and that half as soon as it has unsent replies.

That was not enough in a site of two nodes. Half of the reads are forwarded, so a connection had submitted thousands before its first
reply showed their size. Waiting reads now have equal shares of 1,024.

| Load beside 500 checks/s | | Checks failed | Slowest pipelined freeze |
|---|---|---|---|
| 5 clients, local keys | Before | 10.8% of the hot card's | 10.6 s |
| | Reserve | 0 | 0.35 s |
| 50 clients, local keys | Reserve | 0; p99 2.3 ms, and 3.6 for the hot card | 0.35 s |
| 50 clients, half forwarded | Reserve | 49% | 7.1 s |
| | Reserve and shares of waiting reads | 0; p99 68 ms for the first 3 s, then 3.7 | 0.45 s |

## Bulk pipelines

The server read 16,384 writes ahead, and the engine refused those that waited 1.5 s for its window. A congestion window for each
connection was rejected on paper: it needs a slow start, which would make an ordinary pipeline of 1,000 writes take several write
latencies. The engine already knows which writes wait, so it now reports that, and a connection pauses at its share of 512 KiB.

That alone was expected to be enough, and was not: the leader also refuses writes that have passed the origin's window.
`valkey-cli --pipe` of 100,000 keys of 2 KB, four sites:

| | Keys missing | Seconds |
|---|---|---|
| Before | 51,392 | 16 |
| Resubmission only | 22,168, with 7,008 `UNCERTAIN` | 23 |
| Pausing only | 13,772 | 18 |
| **Both** | 0 | 19 |

A million keys at eight sites, with a load average near 100, were all stored in 366 s, but 678 of the replies were `UNCERTAIN` timeouts.
A second run, of 145 s, had 96. A write was then resubmitted within its first 3 s, and kept its timeout of 3.9 s. Now each attempt has its own
timeout, and attempts continue for 10 s. Two runs then had no error, in 138 and 90 s.

At first every connection paused. On separate machines under write overload, that also paused the benchmark's pipelines of 2 to 15
commands: their unread writes took over 5 s instead of being refused, and the clients failed over. So only a connection with 64
unanswered commands or 2 MiB is paused or resubmitted. An open-loop client beyond that depth still builds a queue in its socket.

## Reads between writes on one connection

A read waited for the connection's earlier write, and the next write for that read. At 25 pairs of `SET` and `GET` a second, 269 of 300
failed. Such a read now goes through the log, where it is ordered with the writes: none failed, and the slowest pair took 0.6 s.

- The entry carries the reply to every site. So only a read that has a write behind it is logged, and all reads between two writes
  share one entry. A lone read after a write still waits, and is answered locally.
- A flag in the request would be lost when an older node forwards it. The request is instead a transaction that ends with
  `EXPIREAT key 0 GT`, which never changes anything, and which every release treats as a write.
- The graph of generations for each key became one queue for each slot, which made the conversion a test at the head of that queue.

## Reconnect storms

5,000 TLS handshakes were 5,000 runnable goroutines ahead of the established clients and the lease renewals. A limit on open handshakes
would let a few distant or silent clients block all others, so the limit is on computation: a token is held only from a read to the next
I/O, and rests for as long as it was used. Handshakes in progress go first, and one whose client has closed is skipped.

| Three storms at a node with two CPUs | Read p99 | Slowest | Reads without a lease | All connected after |
|---|---|---|---|---|
| Before | 111 ms | 1,047 ms | 39 | 3.2 to 3.5 s |
| After, two runs | 3.8 and 4.0 ms | 15 and 17 ms | 0 | 6.2 to 8.3 s |
| Another node, in those runs | 2.1 ms | 8 and 12 ms | | |

## Priorities

There were two classes of write, alone on the connection or not, and a forwarded write lost its class. There are now four. A first version made
any deep pipeline a bulk load until it was idle. That includes a multiplexing client with 640 writes a second, for ever. The test is now
64 commands within 5 ms, and the class ends a second later, for each slot once its bulk writes are answered.

Backpressure also ended at the first node. Bulk writes for the site's other node filled the request channel and both engines' queues. The holder now
reports each admission. Four sites of two nodes, all clients at one node, at load averages of 25 to 50:

| Beside 3,000 reads and 100 freezes a second | | Read p99 | Freezes failed |
|---|---|---|---|
| Four bulk pipelines | Before | 353 ms | 0 |
| | Admission reports | 118 ms | 0 |
| | And the engine's queue counted | 167 ms | 0 |
| 50,000 writes a second on 200 connections | Before | 2,885 ms | 0.9% |
| | Both | 262 ms | 0 |

A forwarded read still waits in a saturated engine; cluster clients and the proxy forward nothing. In the second load, 10% of freezes on a pipelined connection
still failed, because nothing distinguishes that connection from the other 200.

At a load average of 100, 627 of 250,000 piped writes ended as `UNCERTAIN` and were missing. A bulk write's origin now resends it for 10 s longer.
The same run then lost none. At load averages of 100 to 450, 538 of a million still failed, each with an error reply; on reserved CPUs all were stored in 68 s.

## The read tail beside bulk writes

world8 on 12 CPUs, 5,000 checks a second, beside `redis-cli --pipe` of 100-byte values (`scripts/isolation.sh pipe`). Without the pipe the check p99 was 2 to 2.8 ms.
The nodes used half of the CPUs on average, but all at once, at each step of the visibility grid. Each row is one pair of runs.

| Change | A voter's check p99 in ms, before | After |
|---|---|---|
| Eight threads for each node instead of three | 10.0 | 9.2 |
| Congestion at a mean timer lateness of 0.5 ms instead of 2. The rate hardly changed: the mean does not show the tail | 10.0 | 8.3 |
| A kernel time slice of 0.1 ms | 9.9 | 10.2 |
| Bulk writes proposed at every flush, not once for each step | 6.0 | 7.6 |
| **Wake a second thread before a call into the engine**, compared between nodes of one run | 6.5 | 5.4 |
| **Limit bulk writes by the share of late timers** | 7.9 | 5.1 |

Go leaves no thread in the network poller when the poller's thread takes a single goroutine, so reads were unnoticed for a whole flush.

The limit took the pipe from 14,600 to 5,900 keys a second, and the other writes' median from 770 to 512 ms. It is off where nobody reads. It does not apply to ordinary writes: on hosts
whose timers are late for other reasons it would refuse a load that the cluster can carry. So four times the capacity in ordinary writes still gave a check p99 of 10 ms here,
half of it the generator's own lateness.
