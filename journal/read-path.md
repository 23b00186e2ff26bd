# The read path

**Goal.** At least Valkey's reads per CPU-second with 2 KB values, with and without a pipeline, and twice its throughput on
8 cores. `scripts/compare-reads.sh` measures it; docs/benchmarks.md has the current figures. Unless stated, the figures here are
from a shared 32-core EPYC virtual machine with heavy steal, on which one test varied by a factor of two. Only ratios count.

## Design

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

## Not solved

These figures are from a quiet machine of the same kind, with 50,000 keys and the servers taking turns.

- **One core without TLS** is still behind: 18.9 to 22.8 µs against Valkey's 16.2 to 19.0, and pipelined 2.7 to 3.4 against 2.3
  to 3.1. The shared core above flattered us. With TLS we are about a fifth ahead in both modes.
- **Eight cores.** We served 96,000 to 219,000 GETs a second, and Valkey with 8 I/O threads 304,000 to 357,000; pipelined,
  379,000 to 682,000 against 852,000 to 1,128,000. Our CPU time per GET was the same or, pipelined, a third, so most of our cores were
  idle: the worst round, with TLS, used 1.4. The cause is unknown. One suspect is Go's single network poller. Another is the guest
  kernel placing woken threads on few virtual CPUs, which would not affect Valkey's spinning threads. An epoll loop on a
  pinned thread per core would avoid both, and was not built.
- **A low rate.** At 1,000 MGETs a second on 4 cores one took 82 to 89 µs, the node's idle work included, against 59 to 65.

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

At `memory_limit = "256MiB"`, 40 clients that sent an MGET of 64 values of 1 MiB took the process to 9 GB: values were loaded
before the reply limit was checked. Local reads now give up after 1 MiB and the engine after 16 MiB. Buffers of clients that
do not read, and the parts of a 65,535-key MGET, were also outside the budget. The peak over all such tests is now 259 MiB.

## A second copy in CLUSTER replies

Listing it as a replica worked with go-redis, valkey-go and ioredis, but node-redis with `useReplicas` could not connect: it
closes the connection to a primary that it also sees as a replica. It is listed only in place of a failed primary.
