# The load generator

## Problem

The target is a check p99 of 2 ms, and latency counts from the scheduled send. At 40,000 checks a second the first generator
used 5.3 cores and sent late by 2 to 2.7 ms at p99, so it could not measure that target. On separate machines it shares one
core with the node, and took 0.15 of it for 1,000 checks a second.

It had two goroutines for each connection, and pacers that slept on a timerfd in the runtime's network poller. Each check
went through that poller and the scheduler twice. Connections were opened on demand, which with TLS puts handshakes into
exactly the stalls that a fault test measures.

## Design

This is the first redesign. Later sections change its threads and its pools.

- Replies are read by a few pollers, one for 6,000 requests a second, each with an edge-triggered epoll set. A socket is
  duplicated out of the runtime's poller after its handshake. `crypto/tls` runs on it unchanged, because it resumes a record
  after a temporary error.
- Pollers and pacers block in raw system calls and keep their processors, so the kernel wakes the thread that has the work.
  Each raises `GOMAXPROCS` by one. The pacer waits in `ppoll`, since a `read` would be restarted after a preemption signal.
- Replies are parsed in place. One pacer sends both checks and writes. Connections are opened before the warm-up.

## Result

World8 with 16 nodes on a 32-core machine, against the same server, alternately, three runs each. The changes were made
together, and not timed one by one.

| | Before | After |
|---|---|---|
| Cores at 40,000 checks/s | 5.27, 5.25, 5.25 | 3.01, 3.00, 3.10 |
| Lateness p50, ms | 0.23, 0.20, 0.22 | 0.05, 0.05, 0.06 |
| Lateness p99, ms | 2.72, 1.95, 2.24 | 0.70, 0.65, 0.75 |
| Lateness p99.9, ms | 5.18, 3.36, 3.84 | 1.57, 1.42, 1.79 |
| Worst lateness, ms | 10.6, 6.5, 7.0 | 6.6, 5.5, 9.9 |
| Cores at 1,000 checks/s, pinned to one core | 0.15 | 0.09 |

A third of the 2 ms target is still the generator's at p99, and the worst case did not improve. The cause of the rest was
not isolated.

## One thread sends and receives

On one core at 1,000 checks a second, 40% of the profile was context switches and wake-ups. Checksums, the history and the
histograms together were 5%, and no garbage collection ran during a measurement. So the pacers became timed tasks of the
pollers, with one timerfd in each epoll set, and a poller now takes 10,000 requests a second. With TLS, alternating runs:

| | Before | After |
|---|---|---|
| 1,000 checks/s on the node's core: cores | 0.15, 0.13, 0.14 | 0.12, 0.11, 0.13 |
| Check p99; lateness p99, ms | 2.1, 1.4, 2.0; 1.1, 0.8, 0.9 | 1.8, 1.2, 2.2; 1.1, 0.6, 1.1 |
| 8,000 checks/s on four cores with world8: cores | 0.77, 0.75 | 0.58, 0.59 |
| Check p99; lateness p99, ms | 6.7, 5.4; 3.1, 2.4 | 5.7, 5.6; 2.7, 2.4 |

The lateness did not improve. A C program that only sleeps was 0.3 to 0.6 ms late at p99 on an idle core of the same
virtual machine, and paid 45 µs for each wake-up. Rejected, at 8,000 checks/s:

| | Cores | Lateness p99, ms |
|---|---|---|
| Two pollers | 0.72, 0.71 | 4.6, 3.1 |
| Two pollers with a scheduler slice of 0.1 ms (`sched_setattr`) | 0.72, 0.74 | 5.6, 3.5 |
| One poller that spins when a send is due within 1 ms | 0.92, 0.92 | 4.2, 3.5; the median fell from 0.07 to 0.00 |

## Bounded pools

A request that found no idle connection opened one, eight at a time, up to 1,024 for each node and class. On separate
machines a slow node took a generator to 2,700 TLS connections, whose handshakes ran on the node's own core.

A pool now holds the checks of 0.2 s or the writes of 2 s, between 64 and 256 connections, and the expected demand is opened
before the warm-up. It grows by one in 25 ms, and pipelines otherwise. The site's other nodes divide one such pool. A
smaller pool would put unrelated reads behind one that waits for a write, and so measure the client.

One node and the generator shared a core at 2,000 checks/s, and eight spinning processes joined them for 3 s. The check p99 of
the 10 s fell from 983, 901 and 504 ms to 223, 221 and 336, with both changes. The lateness p99 rose from 9 to 14 ms to 35 to 61,
presumably because one thread gets less of a contended core than two. A pause of the node for 1 s measured the same as before.

## What failed

Opening the connections for two seconds of writes regardless of the run's length exhausted the 20,000 descriptors of the
parallel tests. The count now also scales with the duration.

## Takeover

A heartbeat between all generators of a site would cost each 240 packets a second at 25 machines. A ring costs 10, but moves
a dead machine's whole share to one neighbour, which is the harder case. The neighbour keeps the other's requests until a
heartbeat covers them, so those of the detection time are sent late rather than omitted.

## Through the client's routing

On separate machines one stalled machine set its site's tail, and hedging in the application removed most of that. The generator
therefore calls the routing package of the Go client. Its own client stays for the fault suite, the demo, the freeze probe and the
read-backs: a hedged read discards the slower reply, which is the one that a paused node would get wrong.

One sole voter on two cores, the generator on two others, TLS, `--keys 150000 --values cards --reads 75000`, alternating runs of 5 s on a shared machine:

| | Routed | `--direct` |
|---|---|---|
| Generator cores | 1.45, 1.53, 1.42 | 0.92, 0.96, 0.90 |
| Lateness p99, ms | 1.2, 2.0, 1.3 | 15, 50, 0.6 |
| Check p99, ms | 17, 18, 23 | 26, 64, 20 |

On two cores the direct path has one poller, which this load nearly fills. The node had the checks of a whole site, so those tails are no result for it.

The first verdict had a hole. A site whose only node was down for 3 s met the limit with a p99 of 3.8 ms, because 4,422 reads
went to another site, and the emulated WAN does not delay clients. More than 1% of fallbacks now fails the limit.

## Card records

An earlier prototype had one schema and small vocabularies, and compressed 3.44 times with a zstd dictionary, or 2.04 with ciphertext.
No real records were available. The generator's have three schemas, optional fields, and names from millions of combinations, and
gave 3.08 and 1.86 at the first attempt, with a dictionary from 300 records. They were not adjusted afterwards. A record takes 4.6 µs.
The run and write IDs in it are masked by its checksum, since a dictionary would otherwise learn them.

## 300 million keys

The preload had 4,096 `SET`s in flight for the whole cluster, so nine hours at a write latency of 450 ms. It now sends one `MSET` for each card,
and each process has a window that grows until a write takes 2 s. The two changes were measured together, with 200,000 keys
on `scripts/cluster/world4.json`, whose four nodes shared three cores:

| | Seconds | CPU-seconds of the nodes | Of the loader |
|---|---|---|---|
| Before, one run | 33 | 54 | 6.2 |
| After | 17, 25, 15 | 37, 45, 32 | 2.5, 3.2, 3.0 |
| Also sorted by range, in batches of 16,384 cards | 20, 19, 15 | 39, 34, 29 | 2.9, 3.5, 2.8 |

Sorting was expected to save the nodes many messages. Its gain was within the noise, and it makes checkpoints coarse, so it was dropped.

The history had an entry for each key that was loaded or read. Preloaded values now belong to an earlier run, and reads of a rare card
enter it only after the process has written the key. With 4.5 million uniform keys and 75,000 reads a second for 30 s, peak memory fell from 1,219 to 241 MB.
With 300 million keys, a run of one second takes 1.1 s and 31 MB.

To find a lost write after a run, a reader must know that the value it finds is older. Merging the logs of all machines does that exactly,
but ten minutes at the peak are 36 million writes. So a write ID contains the time of its send, and the client's deadline of 10 s bounds
its effect. Each machine can then check its own log alone.
