# The load generator

## Problem

The target is a check p99 of 2 ms, and latency counts from the scheduled send. At 40,000 checks a second the first generator
used 5.3 cores and sent late by 2 to 2.7 ms at p99, so it could not measure that target. On separate machines it shares one
core with the node, and took 0.15 of it for 1,000 checks a second.

It had two goroutines for each connection, and pacers that slept on a timerfd in the runtime's network poller. Each check
went through that poller and the scheduler twice. Connections were opened on demand, which with TLS puts handshakes into
exactly the stalls that a fault test measures.

## Design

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

## What failed

Opening the connections for two seconds of writes regardless of the run's length exhausted the 20,000 descriptors of the
parallel tests. The count now also scales with the duration.

## Takeover

A heartbeat between all generators of a site would cost each 240 packets a second at 25 machines. A ring costs 10, but moves
a dead machine's whole share to one neighbour, which is the harder case. The neighbour keeps the other's requests until a
heartbeat covers them, so those of the detection time are sent late rather than omitted.
