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
