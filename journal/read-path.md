# The read path

**Goal.** At least Valkey's reads per CPU-second with 2 KB values, with and without a pipeline, and twice its throughput on
8 cores. `scripts/compare-reads.sh` measures it; docs/benchmarks.md has the current figures. Unless stated, the figures here are
from a shared 32-core EPYC virtual machine with heavy steal, on which one test varied by a factor of two. Only ratios count.

## Design

On Linux, [event loops](event-loops.md) have since replaced the goroutine per connection.

One goroutine per connection stays inside one `RawConn.Read` callback, and makes non-blocking system calls. It borrows its
buffers from a pool while it has input. A local read takes no lock and allocates nothing, with users too. `TCP_INQ` and
`RawSyscall` gained nothing beyond noise.

TLS uses the same loop: the `net.Conn` under `crypto/tls` returns `EAGAIN`, which the library resumes from, and captures the
records of a batch so that one system call sends them. The first design would have cloned each batch and started a goroutine for it.

## Pipelined reads were cache misses

With a fake backend and 256-byte values we matched Valkey. With the real store, 100,000 keys and a pipeline of 16, we took
4.9 µs against 3.2. The guess was the second copy of each value, but all copies together were 8% of the profile. The index
(20%), the record cache (11%) and the range's view (8%) were chains of dependent cache misses.

Both servers ran at the same time on one core, so they suffered the same noise. CPU time per GET over Valkey's, three rounds:

| Change, cumulative | Pipeline of 16 | No pipeline (one round) |
|---|---|---|
| None | 1.41, 1.36, 1.39 | 1.00 |
| Huge pages for the record cache | 1.32, 1.27, 1.37 | 1.06 |
| **Prefetch 16 keys in stages, 256 bytes of each value** | **0.93, 1.01, 0.88** | 1.13 |
| The same with the whole value (rejected) | 1.19, 1.18, 1.17 | 1.12 |

A single GET is not prefetched, so the last column shows the noise. Three quarters of its cost is in the kernel.
Loading whole values lost, presumably because the processor's prefetcher already overlaps that with the copy.

## The idle cores were a bug in the benchmark

On 8 cores we first served 96,000 to 219,000 GETs a second against Valkey's 304,000 to 357,000, and seemed to leave most cores
idle. The guesses were Go's single network poller and the guest kernel's placement of woken threads. Both were wrong.
`schedstat` showed our threads runnable for about 5 cores' worth of time, on CPUs that were not idle. Valkey's I/O threads keep spinning
after its load ends: in consecutive seconds they used 6.8, 6.1, 5.5, 5.0, 4.1 and 3.2 cores, and one still spun minutes later.
The servers took turns on the same CPUs, so our rounds ran against those threads. The script now suspends Valkey.

`FIRST_CPU=16 CPU_COUNT=16 KEY_COUNT=50000 scripts/compare-reads.sh eight-cores` at 2de919c, without steal, with 8 CPUs for the
client. Thousands of GETs a second:

| | leasekv | Valkey |
|---|---|---|
| No pipeline | 195, 269, 400 | 187, 318, 352 |
| Pipeline of 16 | 2,337, 2,319, 2,325 | 945, 822, 873 |
| TLS, no pipeline | 270, 295, 310 | 227, 291, 250 |
| TLS, pipeline of 16 | 1,845, 1,601, 1,404 | 876, 759, 650 |

## An event loop per core (rejected)

A minimal Go server that sent a constant reply compared the ways to wait. On one core, the median of nine rounds was 17.7 µs
with a goroutine per connection and 18.2 with an epoll loop inside the runtime's poller. A thread that blocks in `epoll_wait` cost
440 µs per request at 1,000 a second, or 577 if pinned, against 176, with five to six times the context switches. Loops seemed
twice as fast on 8 cores only while Valkey's threads were spinning.

The real loop, commit `180dd6c`, which the next commit removes, took about 400 lines. Above a rate per processor, an idle connection moved to a loop, which received from 16 sockets,
prefetched their keys together, and answered inline, with TLS too. It returned the connection to its goroutine before any command
that could block, which needed a check of the record cache before each read. Alternating rounds, 1 to 7% steal:

| | Goroutines | Loops |
|---|---|---|
| One core, µs per GET, median of 7 (Valkey: 19.1) | 20.9 | 18.8 |
| The same with a pipeline of 16 (Valkey: 2.6) | 3.1 | 3.1 |
| One core at 12,000 GETs a second, µs | 37, 27, 34 | 35, 31, 33 |
| One core, one connection, µs | 57, 40, 56 | 41, 68, 68 |
| Four cores, thousands a second, mean of 6 | 151 | 153 |
| The same with a pipeline of 16 | 993, 1,108, 1,124, 1,123 | 818, 812, 1,034, 1,106 |

It gained a tenth on one saturated core, probably from the prefetch, and nothing elsewhere. On several cores it lost, presumably because
an idle processor cannot take part of a loop's work. Prefetching the key of a single GET gained nothing (25.6 µs against 26.1).

## A cache miss woke the runtime's monitor thread

At 1,000 MGETs a second the script measured twice Valkey's CPU time, because its warm-up over ten connections left many keys
uncached. It now uses one. That showed the cost of a miss: an ordinary `pread` wakes `sysmon`, so an MGET took 3.0 context switches
instead of 1.2. `preadv2` with `RWF_NOWAIT` does not wait for the disk, so it can be a raw system call, with `pread` as the second
attempt. With a cold record cache and a warm page cache, an MGET fell from 366, 314, 291 and 305 µs to 246, 213, 196 and 204.

## Prefetch instructions

An unpipelined GET makes one receive and one send, as in Valkey, so the gap was not in system calls. Servers took turns on one core in rounds of half a
second, under one `perf record`, whose stacks were classified. Nanoseconds per GET of 2 KB, 50,000 keys, 19 to 25 rounds:

| | Before | After | Valkey | Pipeline of 16: before | After | Valkey |
|---|---|---|---|---|---|---|
| Send, receive, epoll and other system calls | 12,544 | 12,210 | 12,009 | 1,198 | 1,093 | 1,320 |
| Waking the client on loopback | 4,600 | 4,310 | 3,028 | 546 | 390 | 344 |
| Copying the value | 374 | 200 | 524 | 482 | 207 | 494 |
| Prefetch and lookup | 3,483 | 2,842 | | 1,129 | 913 | |
| Other user code, with Valkey's lookup | 2,713 | 2,779 | 3,846 | 554 | 522 | 1,185 |
| Median ratio to Valkey in the same round | 1.21 | 1.15 | | 1.19 | 0.93 | |

The prefetch used ordinary loads. Those block the retirement of later instructions, which is why loading whole values had lost.
The compiler had also inlined `PrefetchViews` and removed its loads, since the caller ignored the checksum. The steps, each
against the old code in the same run, in ns per pipelined GET: prefetch instructions for 256 bytes, 3,461 against 3,663; 1 KB, 3,469;
2 KB, 3,252. A fixed size would waste bandwidth on small values, so the size comes from the index entry. Waiting for that entry
before the item's first line cost 3,446 against 3,128. The ratio of one build moved by 0.1 between runs.

Rejected:

- **Stages across connections, with goroutines.** Each goroutine yields after its receive, the first to resume prefetches the keys
  of all, and each yields again before its send. On one saturated core the ratio fell from 1.15 to 1.08, 1.20 to 1.01, 1.12 to 1.11
  and 1.21 to 1.14. Half of that is a loopback client that sleeps less between replies. A pipeline of 16 lost 13%. A yield also
  puts a read behind the engine, and takes the scheduler's global lock. The prototype was safe only with one processor.
- **`recvfrom` in place of `recvmsg` with `TCP_INQ`:** 1.17 against 1.15.
- **Huge pages for the Go heap, and for the record cache too:** pipelined 1.21 and 1.14 against 1.21, and no gain otherwise.

## Cached reads without the index (rejected)

A hit of the record cache is validated by its log address, which takes the five dependent misses of the index. In `ad182ff`, which a later commit reverts, writers
invalidated the key's cache word instead, so a hit touched only the bucket and the record. Two instances of each build and Valkey took turns on one core, in 31 rounds
under one `perf record`. Nanoseconds per GET of 2 KB, 50,000 keys:

| | User, no pipeline | Kernel | User, pipeline of 16 | Kernel |
|---|---|---|---|---|
| With the index | 3,649 and 3,546 | 12,939 and 12,627 | 1,362 and 1,387 | 1,506 and 1,484 |
| Without | 3,435 and 3,551 | 13,106 and 14,097 | 1,377 and 1,432 | 1,479 and 1,531 |
| Without, and the views prefetched after the values | 3,131 and 3,282 | 13,079 and 12,977 | 1,413 and 1,445 | 1,489 and 1,516 |
| Valkey | 3,014 | 11,020 | 1,320 | 1,175 |

The first comparison had promised more: 1.23 to 1.16 times Valkey, and 1.11 to 0.98 in a pipeline. It did not repeat. Two instances of one build differ by up to 0.07
in that ratio. The index's misses had already overlapped with those of the bucket and the value. With the index, the order of the prefetches made no difference.

Most of the gap is in the kernel. A pipeline of 16 spent 8.2 µs in the lock release that ends the client's wake-up, against 2.8 in Valkey. That is 0.34 µs per GET, and the whole kernel
gap. Valkey answers all ready connections in one burst, so presumably its loopback client sleeps less often. A client on another machine is not woken by the server's core; that was not measured.

## One value ahead, and what was rejected with it

Requesting the 512 lines of 16 values at once stalled the processor for 15% of a pipelined GET. Now each value loads while the command
before it runs, and a key's slot is hashed once. The machine's load average was 100 to 340, and alternating rounds varied by 20%. So all
servers ran at the same time on one core, which resolves about 2%. CPU time over that of the earlier code, as the median of 9 rounds
with 1,024 ranges, and of 11 with 512; 20,000 cards with keys of 40 bytes:

| | GET | Pipeline of 16 | Check: MGET of three keys, TLS |
|---|---|---|---|
| **One value ahead, one slot hash** (not measured apart) | 0.99, 0.99 | 0.94, 0.97 | 0.98, 1.00 |
| That, with only the views' pointers prefetched | 0.98 | 1.02 | |
| That, with the views prefetched in two stages | 0.97 | 0.98 | 0.99 |
| That, with `tls.Conn` prefetched before the receive | | | 0.99 |
| That, with profile-guided optimization from a 45-machine run | 1.00 | 0.96 | 0.99 |
| That, with huge pages for the record cache (the second run also with two stages) | 0.98, 0.96 | 0.90, 0.90 | 0.98, 0.97 |
| Valkey 9.1.0 | 0.91, 0.90 | 0.93, 0.92 | 1.07 |

In those runs huge pages put the pipeline ahead of Valkey. But on these virtual machines the first touch of one takes 6.7 ms at the median, which
is more than a check's whole budget, for 2% of its CPU time.

The gain does not show in `KEY_COUNT=50000 scripts/compare-reads.sh one-core` on that machine. Medians of seven rounds, in µs against
Valkey's: 16.6 and 14.5 without a pipeline, 2.70 and 2.23 with one; over TLS, 18.7 and 18.6, and 3.55 and 4.26.

At 8,000 checks a second on four cores, a check cost 60 µs against Valkey's 55, in alternating rounds before this change. The send was 25%
of it, Go's scheduler and monitor thread 23%, TLS without system calls 12% (AES-GCM under 5%), and copies under 2%.

## Huge pages ahead of the cache

A worker now maps the record cache's huge pages before any insertion reaches them, so no read pays for a first touch. The prefetch of a range's view also has two stages.
The servers took turns on one core in random order, with 50,000 keys. The cells are reads per CPU-second over Valkey's, as medians of 11 to 25 rounds, in up to three runs:

| | No pipeline | Pipeline of 16 |
|---|---|---|
| Before | 0.99, 0.88, 0.91 | 0.91 |
| Huge pages | 0.98, 0.89, 0.91 | 0.95 |
| Rejected: and a yield before each send, so that replies leave in bursts | 1.01, 0.92 | 0.99 |
| A later run: `21712ce` | 0.83 | 0.87 |
| **The same run: huge pages and two stages** | 0.82 | 0.96 |

Two builds with the same pipelined path differed by 0.14 in the first run, whose order was fixed. Without a pipeline, about 45% of the gap is user code, mostly cache misses that have
nothing to overlap with; 40% is waking the loopback client; and 15% is `recvmsg` in place of `read`.

## Not solved

- **Twice Valkey on 8 cores without a pipeline.** We are level. A GET costs at least 16 µs, three quarters of it in the kernel's
  TCP, which both servers use. Eight cores therefore allow about 500,000 a second, and twice Valkey is up to 700,000.
- **One core without TLS or a pipeline** is behind: 15.0 to 16.7 µs against 13.8 to 15.9. Three quarters of that gap is in the kernel,
  and Valkey sends its replies in bursts.
- **A low rate.** At 1,000 MGETs a second on two or three cores one costs 1.2 to 1.3 times as much as in Valkey, and on one core
  the same. The runtime makes 0.7 futex calls per request to wake and park other threads.

## Order of pipelined reads

Two reads of one key that both waited could return a newer value and then an older one. Submitting them one by one would cost
a multiplexing client a round trip per read. Replies carry no versions to compare. So the reads that wait behind one request
share the next: equal ones share a reply, and others become one read-only transaction. That is at most two waits for a hot key.

## Wide commands and large values

CPU time per command on a site of two nodes, 20 connections, one short run each:

| Command | µs | Ten times the size |
|---|---|---|
| GET of 16 B, 2 KB or an absent key; EXISTS, STRLEN, TYPE, TTL, PTTL | 33 to 51 | 20 KB: 66. 1 MiB: 2,600 |
| MGET of 3 keys | 50 | 30 keys: 130. 300 keys: 2,900, then 2,300 |
| GET forwarded inside the site | 270 to 310; pipelined 140 | 20 KB: 440. 1 MiB: 5,900 |
| Each write command, up to 2 KB | 320 to 880 | 20 KB: 1,500. 1 MiB: 28,000 |

The MGET of 300 keys entered the engine, but reading it locally gained nothing. Pooling buffers of up to 2 MiB did: the median
fell from 16 ms to 4 ms. A forwarded read still costs six local ones, which a cluster client avoids.

`scripts/breadth` then showed that a read-only transaction cost 3.5 times its MGET, because it went through the engine's lock
and two more goroutines, as did WATCH. Both now try a local read first. For three keys the transaction fell from 59, 61 and 56 µs to
25, 23 and 24, and WATCH from 35, 44 and 37 to 17, 15 and 24. EXISTS, STRLEN and TTL still copy the value: 0.2 to 0.5 ms for 1 MiB.

At `memory_limit = "256MiB"`, 40 clients that sent an MGET of 64 values of 1 MiB took the process to 9 GB: values were loaded
before the reply limit was checked. Local reads now give up after 1 MiB and the engine after 16 MiB. Buffers of clients that
do not read, and the parts of a 65,535-key MGET, were also outside the budget. The peak over all such tests is now 259 MiB.

## A second copy in CLUSTER replies

Listing it as a replica worked with go-redis, valkey-go and ioredis, but node-redis with `useReplicas` could not connect: it
closes the connection to a primary that it also sees as a replica. It is listed only in place of a failed primary.
