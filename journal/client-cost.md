# What the Go client and the generator cost, and how they catch up

## Problem

At [40 sites](all-the-sites.md), 99% of the failed checks were at sites whose generators were late, by up to 22 s. Four sites at their peak on one
machine of 32 CPUs had generators 2 to 4 s late, with 2.3 to 2.5 cores each; that machine lost 14 to 22% of its CPU time to steal.

A read cost the same in a backlog as alone: one connection, one send and one wake-up on each side. So a process that had lost half of its CPU time
could not catch up, and the queue opened up to 512 TLS connections to each node. A write had its own send too, and its own `CLIENT DEADLINE`,
because the least busy of 16 connections took it.

## Roofline

A raw TLS round trip costs a server about 27 µs. A generator also wakes for each scheduled send, checks 6 KB and records three reads.
`bench --direct`, which does all that on one thread without hedging, took 49 µs for each request at 11,000 a second, when the routed path took 70 to 80.
In the profile of the routed path, the send is 20% (on loopback that includes the delivery), Go's scheduler and poller 21%, the receive with TLS 14%, and the checks and the history 7%.
Only a request that shares its system calls and wake-ups can cost much less.

## Changes

Two nodes had three CPUs and the generator two, with TLS, card records and Zipf keys. **Other work shared those CPUs,** so compare only within a row group.
Runs alternated. Times are in ms. A *stalled* process was stopped with `SIGSTOP`.

| Load | Version | Generator cores | Check p50 | Check p99 |
|---|---|---|---|---|
| 12,500 checks/s | Before | 0.93, 0.89 | 0.25, 0.22 | 6.3, 4.9 |
| | 1. The pacer waits in the runtime's poller | 0.84, 0.91 | 0.20, 0.27 | 7.2, 7.2 |
| | 2. And batches of reads | 0.84, 0.92 | 0.22, 0.26 | 4.9, 9.7 |
| The same, generator stalled for 30 ms of 60 | Before | 0.72, 0.71 | 12, 15 | 38, 48 |
| | 1 | 0.62, 0.57 | 22, 27 | 102, 141 |
| | 1 and 2 | 0.58, 0.48 | 8.8, 10.0 | 37, 38 |
| The same, with seven spinning processes | Before | 0.69, 0.72, 0.73 | 7.4, 10.1, 10.5 | 44, 56, 174 |
| | 1 and 2 | 0.41, 0.49, 0.49 | 7.0, 7.6, 7.3 | 26, 25, 25 |
| The same, generator and both nodes stalled for 10 to 40 ms, 42% of the time | Before | 0.78, 0.68, 0.66 | 93, 113, 53 | 315, 500, 385 |
| | All changes | 0.58, 0.55, 0.50 | 26, 28, 23 | 104, 106, 92 |

1. **The pacer** of routed requests had its own thread, so each check woke at least two. In the runtime's poller one thread can do both. That saves
   about 5% without stalls, which is near the noise, and 15% with them. Alone it catches up more slowly, because one thread then does more.
2. **Batches of reads.** When 16 attempts wait in a pool, they go on one connection with one send. A late pacer starts up to 128 reads in one call, so it reaches that
   state although connections are idle. Item 6 does the same for a program's goroutines. The generator also stopped copying replies.
   Replies keep their order, so a read that waits for a write now delays its batch. The others are repeated on connections of their own after 10 to 20 ms,
   if a later read has overtaken the batch. Without that condition the figures were the same, but a stall alone would repeat every batch.
   The proxy's reads join no batch: a slow client may block the delivery of its replies, and so would delay other clients.
3. **A limit of 64 connections** that no waiting read blocks. With the spinning processes, 22 s had 224 to 232 logins instead of 256 to 266, including those of the start.
4. **Batches of writes.** Writes to one node are sent at most once in 1/128 of their latency, and at least every 2 ms. One that follows a pause is sent at once.
   A node of `ef148fdb` treats 64 commands within 5 ms as a bulk load, so a connection takes 28 in that time while another is available.

| 8,000 writes/s at two sites, 250 ms apart | Generator cores | Cores of the non-voter | Write p50 |
|---|---|---|---|
| Before | 0.76, 0.75, 0.77 | 0.58, 0.62, 0.60 | 754, 713, 737 |
| 1 and 2 | 0.67, 0.73, 0.76 | 0.61, 0.59, 0.65 | 737, 713, 713 |
| And 4 | 0.59, 0.58, 0.56 | 0.51, 0.49, 0.52 | 721, 705, 729 |

5. **The pacer wakes for writes at most every 0.25 ms,** and otherwise sends them when it wakes for a check. At 15,000 small writes a second the generator took 0.51 to 0.54 cores
   instead of 0.65 to 0.72. The median lateness rose from 0.03 to 0.13 ms, which the latency of writes includes. Checks are never delayed so.

6. **A burst of separate calls.** The Go client gained little from item 2, because each of its goroutines found an idle connection. So once a node has answered none of
   16 attempts, further reads wait for a full batch, for any reply, or for 1 ms. Without stalls, 8,000 checks/s cost 107 to 117 µs each before and after items 1 to 5.

| `scripts/clientbench`, 12,500 checks/s, stalled for 30 ms of 60 | Check p50 | Check p99 | µs of CPU for each |
|---|---|---|---|
| Before | 21, 26, 14 | 104, 108, 61 | 68, 61, 64 |
| 2 and 3 | 18, 11, 11 | 87, 46, 44 | 64, 59, 60 |
| And 6 | 9.8, 7.9, 7.2 | 43, 39, 39 | 60, 58, 58 |

With the nodes stalled too, the p99 was 83, 184 and 100 before, and 72, 78 and 95 after. A late `bench` still batches sooner than a program can, since it knows its whole backlog.

A second run at 40 sites, with items 1 to 4, still had generators up to 20 s late on machines with over 50% steal, and up to 63% of a site's reads were hedged. Two more changes followed.

7. **Late reads are checked at most 50,000 times a second in all.** Each was checked at least every 50 ms under the mutex, so a long backlog took the CPU that should drain it.
   With a third of a CPU for the generator and both nodes paused for 1.5 s, the lateness p99 fell from 885, 672 and 672 to 614, 557 and 483, and the check p99 from 1,851, 1,737 and 1,753 to 1,638, 1,589 and 1,540.
   The cost is a later second hedge or fallback: up to 0.25 s with 12,500 unanswered reads.
8. **A slow copy gets one read in 16.** A copy that is short of CPU still answers, so it kept its reads, and they were sent twice. With one node stalled 78% of the time, for 1 to 8 ms,
   the check p99 fell from 33, 30 and 28 to 24, 13 and 17, and the hedges by 19 to 39%. Without stalls it was 13, 15 and 13 before, and 13, 15 and 16 after. The other copy then needs both halves in its cache.

A late generator also [doubled its own load](bugs/late-generator-takes-over.md).

## What failed

| Attempt, at 10,000 checks/s | Generator cores | Without it |
|---|---|---|
| Replies on [event loops](event-loops.md) | 0.77, 0.77, 0.80, 0.80 | 0.73, 0.76, 0.81, 0.90 |
| Replies and the pacer on one event loop | 0.74, 0.74, 0.83, 0.78, 0.69 | 0.80, 0.78, 0.76, 0.67 |
| `GOMAXPROCS=1`, where a collection or a handshake stops everything | 0.65, 0.63 | 0.76, 0.86 |

I expected a storm of hedges after a stall of the client alone. There was none: 4% of the reads were hedged with stalls, and 5% without.

## Four sites on one machine

32 CPUs, two nodes and one copy at each site, 300,000 keys, 7 s. The runs did not alternate, and their steal differs. *After* includes that day's changes of the nodes, and a warm-up of 8 s instead of 4.

| Load | | Steal, % | Failed writes, % | Check p99 | Lateness p99 | Cores of a generator |
|---|---|---|---|---|---|---|
| 100,000 checks/s, 60,000 writes/s | Before | 17, 15, 22 | 0.3, 0.8, 0.8 | 2,327, 2,523, 4,096 | 1,901, 2,425, 3,932 | 2.5, 2.5, 2.3 |
| | After | 7, 20, 44 | 0, 0, 1.9 | 34, 1,098, 12,912 | 17, 1,065, 12,845 | 1.6, 1.4, 1.1 |
| 10,000 checks/s, 120,000 writes/s | Before | 21, 38, 14 | 9.2, 13, 4.9 | 4,063, 7,471, 1,008 | 3,572, 7,340, 934 | 1.7, 1.5, 1.8 |
| | After; a third run did not end in time | 1, 16 | 1.0, 0.02 | 114, 59 | 1,655, 3,211 | 1.4, 1.2 |

## What stands in the way

The nodes and generators of that test need 23 to 26 of the 32 CPUs, which the host does not reliably give. A generator has one pacer for up to 40,000 requests a second, and it was late while
a fifth of the CPUs were idle. Whether more pacers or a less contended mutex would help was not measured.

Without a backlog, a check still has its own send and about one context switch at the client. Fewer need reads that share a connection at all times,
and so replies out of order, or a node that refuses a read instead of waiting. The client uses the latter only
[while waiting reads block its connections](bugs/waiting-reads-exhaust-connections.md).
