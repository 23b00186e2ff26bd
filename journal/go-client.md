# The Go client

**Problem.** Each stock library needs several settings before it stops resending writes, and none hedges. The proxy, the bulk writer and the
load generator each had their own routing. Package `routing` now serves the client and the bulk writer; the other two have not moved yet.

**Method.** `scripts/clientbench`: 5,000 TLS checks a second of three 2 KB values, open loop, Zipf over 20,000 cards, beside 600 writes a second. Two copies and the client had
one CPU each. Each reply's key and length were checked. **The machine was shared, at a load average of 40 to 70 on 32 CPUs.** The generator alone, which sends nothing, had a p99 of 2 to 4 ms in most runs, and
uses 27 µs for each check, which the CPU figures include. Compare only within a row group.

## Reads

**One connection for each read in flight.** Replies come in order, so on a multiplexed connection one read that waits for a write delays all behind it. Equal reads share a connection, because they wait
for the same writes; otherwise one hot card would use up the pool. A multiplexed design was not built.

**The hedge delay** is twice the 75th percentile of the faster copy. A high percentile would itself be set by the stalls. **The budget** charges only for a hedge that does not win within that delay, so it needs
no guess at the share of stalls. Reads that wait for the clock waste hedges, and would use up the 3%, so a read whose node answers nothing has a reserve. 4 to 7% of the checks were hedged in runs of 5 s.

**Handshakes were the first tail.** My wrong guess was that a waiting read should open a connection. A stall of a few milliseconds queues dozens of reads, their handshakes take the CPU from the reads, and more queue.
Check p99 in ms, with one copy stopped for 10 ms at a time, 16% of the time:

| Run | Handshakes of a pool | Client | go-redis 9.24 |
|---|---|---|---|
| 1 | One for each waiting read, doubling the pool | 225, 173, 174 | 10.6, 124, 10.9 |
| 2 | One at a time | 2.2, 3.0, 2.1 | 11.3, 10.5, 10.9 |
| 3, a busier machine | The same | 8.5, 15.2, 8.9, 34.7 | 12.5, 16.4, 14.4, 13.7 |
| 4 | The same | 53, 6.5, 7.6, 21, 4.1 | 18.7, 12.9, 11.1, 10.4, 10.7 |
| 4 | **Also up to 20 ms later while connections keep answering** | 22, 6.2, 4.4, 5.0, 6.9 | |

[Later runs](proxy-event-loops.md), in which the nodes had CPUs of their own, gave 1.5 to 2.4 ms.

| CPU for each check, in µs | |
|---|---|
| go-redis | 95 to 101 |
| The client with `net.Conn` | 100, 104, 101 |
| **With raw system calls**, alternating with the previous row | 83, 87, 83 |

## Writes

**Which writes get `ONCE`.** An ID key is a second record at every node, and its expiry a third. Its relative expiry also makes the write one that reads wait for during a fault. At 60,000 writes a second, a life of 30 s is
1.8 million keys. With `ONCE` on every `SET`, 2,000 writes a second cost the nodes no measurable CPU, and the expiry about 7% more. At 8,000, which saturated the four CPUs, the plain writes all succeeded and those under `ONCE`
did not, but that is one run, in which they came second. So the choice rests on the count of records, not on these runs: a plain `SET` is not wrapped, because its caller can repeat it. `ResendsAllWrites` is the other design.

**The ID key** starts with its command's key, so that prefix patterns permit it. A key without a hash tag cannot be wrapped in one if it contains braces. CRC16 is linear, so four final characters from a table put any key in the right slot.
It outlives the write's deadline by 20 s. That assumes that no leader queues an accepted attempt for longer.

**Order.** One write in flight for each key would limit a hot key to two writes a second. Pipelining them makes resends unsafe: if the first was refused and the second applied, a resend of both reverses them.
Concurrent calls need no order, and a call returns only once it cannot be overtaken. That leaves pipelines, whose commands of one slot are sent as one transaction, with one outcome.

**A node that does not enforce deadlines** first ended the write. An import then failed at a node with an empty disk, which did not know the cluster version yet. It is now a failure of that node only.

**Error codes.** `protocol.ClassifyReply` has one class for each code. The checkers still differ in which classes they expect: the fault suite reports `OOM` and `MOVED`, which its workload cannot cause. One list would weaken it.

## Checks

`TestHistoryUnderFaults` records three sites' calls through pauses, crashes and partitions. Linearizability lets an uncertain write take effect at any later time, so the test also compares rising numbers with the change stream.
Three runs, one on nodes of `b1d367f` that were upgraded as they restarted, had 420,000 reads and 90,000 writes, a fifth of them uncertain, since the test abandons many on purpose. No read failed, and there was no violation.
Two edits of the client were each detected: a new ID key for each attempt (a double increment), and a deadline an hour late (a reordered write). The partitions cut sites from each other, not the client from its nodes.
