# The proxy on package routing

**Problem.** The proxy had its own router, health checks and hedging. It therefore lacked `CLIENT CLOCK`: `TestProxyReadsNoStaleValueAfterMachinePause` read `old` after `new` was acknowledged.
An idle connection kept 0.2 to 1.9 MB of its earlier input, and the proxy saturated at about 12,500 checks a second.

## What is shared

Sites, slot maps, health, clocks, logins and hedged reads are those of the Go client. Writes, `WATCH` and the reads behind them keep links that belong to one session, and take their nodes, connections and deadlines from `routing`.

| Option for writes | Why not (by argument) |
|---|---|
| `routing.Writer`, one write in flight for each session and slot | At 80 ms for a write, a pipeline of 50 writes of one key would exceed its 4 s |
| The same, with the queued writes as one transaction | One refused command would abort its neighbors, and they would share one deadline |

A read has a link of its own, which would cost a pipeline a system call for each slot. One session's replies leave in order anyway, so the reads of one input share a link (`Read.Group`).
A relayed read fails once each node has refused it, since its client has retries of its own. Its replies are charged as they arrive, so a batch still ends at the first that does not fit.

The dry run of a split `DEL` at first got `NOPERM` for a user with `require_deadline`, because read links have no deadline. It now sends one.

35 scripts of `MULTI`, `WATCH`, `HELLO` and `CLIENT` get the same replies from a node and the proxy. The state types stay separate: a node keeps arguments and versions, the proxy encoded bytes and a link, and they share only the limits and errors. The guards for `_PIPELINED` are separate too: the node must also see unparsed input, and both use `protocol.ForbidResend`.

## Memory

An idle connection has no sender goroutine, output buffer or grown map. Stopped timers kept the payloads of answered writes until the runtime removed them.
My first input buffer for idle connections had 2 KiB. It split a larger segment, so a stopping proxy answered 107 of 120 commands that had arrived together. The buffer now has 16 KiB, and returns to a pool before each wait.

A read that does not fit behind a write of its slot is now repeated, unless a later write of the slot was sent, which the repetition would see. Holding that write back would make every pipeline of alternating reads and writes serial.
A read behind a slow transfer can still exceed 4 s. Replies keep their order, so the only alternative is to refuse reads that are making progress.

## Speed

`scripts/compare-proxies.sh` on an otherwise idle virtual machine with 32 cores: 8 for the proxy, 14 for the nodes and 8 for go-redis, with at most 512 connections. Each cell is the range of three alternating runs.
CPU time is the proxy's for each check. The last change of the input buffer came after these runs.

| Default flags, runs of 5 s | `b1d367f`: p99 in ms; µs | Now |
|---|---|---|
| 5,000 checks/s, one copy stopped 16% of the time | 2.9 to 3.4; 106 to 114 | 1.5 to 1.7; 145 to 152 |
| 12,500 | 417 to 856; 77 to 81 | 2.1 to 3.2; 118 to 122 |
| 25,000 | Over 4,000; 70 to 73 | 3.1 to 3.4; 94 to 99 |

Each row below adds one change to the row above it. The runs took 3 s.

| Change | 5,000 with the stopped copy: p99 in ms; µs | 25,000 |
|---|---|---|
| Package routing, one thread (another machine, with fewer CPUs for each part) | 5.5 to 6.9; 121 to 129 | Saturated; 72 to 74 |
| Four threads | 1.4 to 2.1; 188 to 202 | 4.3 to 12.2; 103 to 115 |
| The goroutine that receives a single reply sends it, and a session yields only in a pipeline | 1.5 to 2.1; 150 to 154 | 4.6 to 7.1; 100 to 110 |
| No copy of a reply of up to 16 KiB (**chosen**) | 1.4 to 1.9; 138 to 142 | 3.1 to 3.5; 90 to 98 |
| A ballast of 64 MiB for the collector (no gain, so not kept) | 1.5 to 1.8; 138 to 142 | 3.0 to 3.5; 93 to 100 |
| With the ballast, two threads | 1.4 to 2.3; 106 to 116 | 18 to 104; 65 to 74 |
| With the ballast, one thread | 1.3 to 2.5; 93 to 111 | Saturated; 52 to 65 |

I expected the collector to limit the rate. With one thread, `GOGC=800` took the p99 of the first row to 2.5 to 4.8 ms, but left it saturated.

**The aims of 2 ms and 45 µs at 25,000 are missed.** In profiles of one thread on a loaded machine, system calls took 49 to 57% of the time, and a check's two `sendto` alone 34%, or about 24 µs. On loopback they include the receiver's TCP stack.
Further threads add wake-ups of idle ones. [The next entry](proxy-event-loops.md) tries event loops, and several checks in one `sendto`.
