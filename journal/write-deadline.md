# One deadline for each write

## Problem

A client that times out after 5 s and writes the key elsewhere loses that write if its first one is still in progress. The node and the proxy prolonged writes in two ways:

- Five detectors inferred a bulk load from counts and sizes, and gave its writes up to 20 s.
- A write's 4 s restarted after most waits for earlier commands.

Each threshold had a counterexample: [a single `DEL`](bugs/single-command-counts-as-bulk.md), [short waits](bugs/write-outlives-its-pipeline.md), [late detection](bugs/multi-key-load-detected-late.md).
The last was a pause of 1 s, after which a steady writer's backlog looked like a burst. On `b1d367f` that undid 51 of 100 acknowledged freezes in 2 of 3 runs.

## Decision

Only the client or its user selects bulk mode. Otherwise the deadline is 4 s from the arrival of the write's last byte, and is fixed when the command is read.
The same three runs undo no freeze. One detector remains, and selects a priority. The node resubmits writes of that priority within their unchanged deadline, so an undeclared
pipeline of 12,000 small `SET`s still has no error on an idle cluster.

**Cost.** An undeclared `--pipe` of 30,000 values of 2 KB had no error, and now has 16,898 at a node and 19,576 through the proxy. Of those, 738 and 208 are `UNCERTAIN`.
All figures here are single runs on `world8` with four cores.

## The arrival time

| Option | Result |
|---|---|
| `TCP_INFO` or receive timestamps | Rejected without a trial. Both give the age of the newest byte, because the kernel coalesces segments |
| The last read that emptied the socket | Too early for an idle connection, and for a write that follows a slow reply |
| Sample every socket periodically | Rejected: 16,384 connections need 330,000 samples a second |
| **Sample the sockets of busy readers, and all after a delay of the process** | Chosen |

A sample states that the bytes beyond an offset arrived after a time. A waiting reader is assumed to wake within 200 ms unless the sampling goroutine, which passes through the
same run queue, is late too. A connection in the listener's queue counts from its establishment.

A delay in the network or the client stays invisible, and needs `CLIENT DEADLINE`. Other systems than Linux have no samples, so
they count from the last wait, and miss the time in the listener's queue.

Each socket read costs two more clock readings. In three alternating runs on a busy machine, a `GET` took 10.9, 15.9 and 14.3 µs of CPU before, and 14.9, 14.2 and 15.0 after, which resolves no difference.

Bulk mode counts from the read instead, because a socket holds more small commands than the cluster stores in 20 s. It still relies on the detection of closed and unreachable clients.
Its client allows 25 s between two replies, which a pause of over 5 s and then 20 s would exceed. So a write with no unanswered command before it counts from its arrival or the last reply, whichever is later.

## Bytes that flow control holds at the client

They have no visible age, so they keep the time of the bytes before them. The first rule took no sample from a socket with over a quarter of its buffer unread.
An independent tester (a model) found it wrong in both directions, without a fault:

| Symptom | Cause | Fix | After |
|---|---|---|---|
| A pipeline of 1.3 MB with 32 `DBSIZE`s, sent in 20 ms, ran for 8.9 s. It undid 600 of 600 freezes that were sent after 5 s, at nodes and proxies | The socket empties between two windows. On loopback one partly read segment of 64 KB also closes the window | Judge by the allocated memory. After a full socket, take no sample for 500 ms, or until the client has sent under 16 KiB in four round trips | 0 of 600. With round trips of 0, 1 and 20 ms, a pipeline of 6 MB has its last `OK` by 3.2 s instead of 3.3 to 8.2 s |
| With 5,000 reads in flight at the proxy, or 20,000 at a node, writes were refused as late, although no reply took over 110 ms | A reader that neither waited nor blocked got no sample | Sample it. If reads keep its socket full, the sample applies 4 MiB later, beyond the client's send buffer | 0 of 12 refused, before 5 |

Two simpler rules were rejected by argument. Ending the backlog after a short wait of the reader fails on a busy machine, where every wake-up is slow. Applying the 4 MiB to writes too would let an
undeclared load of any length succeed, but go-redis has one timeout for sending a pipeline, and its last writes would outlive that.

Sixteen healthy patterns of writes had no refusal: windows of up to 5,000, awaited pipelines of 500 KB, and a steady sender that `DBSIZE` blocks three times a second.
The rule remains an estimate. It misses a larger send buffer, and a client that needs over 500 ms to send its backlog to a reader that never blocks.

## Repeated keys in bulk mode

A refused write cannot be resubmitted once a later write of its key has started. Of 6,000 pairs of `SET` and `EXPIRE`, 1,416 commands failed on an idle cluster.

| Option | Result |
|---|---|
| The leader refuses the successors of a refused write | Not built. It changes proposals, forwards and resends |
| One write of a key at a time | Not built by itself: a counter would get two increments a second |
| **The same, and the waiting commands of a slot share a transaction** | Chosen. It needs no new format. The change stream has only each transaction's final values |

A transaction holds 1,024 commands or 256 KiB, and is halved if it exceeds a limit on values or replies.

| Load with `CLIENT PRIORITY LOW` | Node, before | After | Proxy, before | After |
|---|---|---|---|---|
| 6,000 pairs of `SET` and `EXPIRE` | 2.1 s, 1,416 errors | 2.5 s | 3.2 s | 5.3 s |
| 3,000 such pairs with one hash tag | 1.6 s | 3.4 s | 2.0 s | 4.3 s |
| 10,000 `INCR`s of one key | 1.3 s | 5.3 s | 2.7 s | 6.2 s |
| 30,000 values of 2 KB | 8.8 s | 6.9 s | 7.0 s | 7.9 s |
| Four connections, each with 15 `DEL`s of 500 keys | 4.2 s | 4.7 s | 4.8 s | 4.3 s |

## The proxy

The proxy no longer detects or resubmits anything. It keeps a window in bulk mode, as flow control only: it must fix a write's deadline before it sends the write, and
16,384 writes would outlast 20 s at a slow node.
