# Hiding a slow node from its own site

With one copy, a node that paused 300 ms every few seconds took its site's check p99 to about 300 ms. A second copy did not help by
itself, because no reply made a client reload its slot map, and only the client's side can act within one pause.

Every figure here is one run on a 32-core machine that was shared with other work, at load averages of 15 to 200. Compare within a row.

## The slot map

| Choice | Alternative, and why not (by argument) |
|---|---|
| A node judges its own health, from timer lateness and leases | Judging peers by their replies blames them for one's own pauses, and nodes disagree |
| Heartbeats are an HTTP stream on the admin port | The engine's liveness covered only the nodes that it forwarded to, and took its lock every 50 ms |
| A map names a substitute only once it claims the range | Otherwise two nodes redirect to each other, and a scan must first ask every substitute. That check is now deleted |
| `MOVED` for four slots a second on a connection | For every slot, a client that does not follow redirections would fail all of them, though any node can answer |
| A slot that returns within 5 s of a `MOVED` closes that connection at its next command | Running the command would overtake the redirected one; redirecting for ever would loop |

The load generator took each process's share from the slot map, which now omits slow nodes. It uses the configured placement instead.

## The proxy

It could have been the node's Redis server with another backend. That needs the users file on each application host, a privileged user,
and a way to carry `WATCH` versions. Passing each client's credentials through needs none of them.

Two reads of a key that are hedged separately can return a new value and then an old one, and a hedged read can see its connection's
later write. So consecutive reads of a slot are hedged as one batch, and the next command of that slot waits for it.

The runs have four sites of three nodes, 80 ms apart, with TLS, and 1,000 checks and 60 writes a second at each. One non-voter site uses the proxy.

| Change | Before | After |
|---|---|---|
| One thread instead of two; instead of 32 | 0.57 to 0.61 core; 0.68 to 0.70 | 0.41 to 0.43 core |
| System calls that bypass the scheduler, whose monitor thread took 26% of the profile | 0.41 to 0.44 core | 0.24 to 0.27 core |
| Hedges limited to 3%, with a reserve that grows with a read's age, instead of 4% with a burst of 1,000 | 6.1% more reads | 1.5 to 4.0% |
| Two dials at a time to a node, and waiting requests take the next idle connection. One copy, first pause of 300 ms | Slowest check 2.5 and 3.0 s; 899 descriptors | 0.46 and 0.50 s; about 200 |

A test found that splitting `DEL` by slot deleted the permitted keys of a command that a node refuses whole. The proxy now has a node queue
and discard such a command first. An independent check found a pipelined write that overtook an earlier one by way of the fallback site: the proxy
refused such writes only after a lost connection, and not after a node's own `UNCERTAIN`. It now decides by the reply alone.

The added latency at p50 was 0.06 to 0.09 ms for one client in a closed loop without TLS (six alternating runs). In the open loop above, where
each check wakes an idle process, it was 0.28 ms at a load average of 36, and more at higher ones. That misses the aim of 0.2 ms; an idle machine is not measured.

| Fault at one node, two copies | Failed checks | p99; p99.9 in ms | The same at an untouched site without the proxy |
|---|---|---|---|
| None | 0 | 3.6; 7.3 | 2.7; 4.7 |
| Crash and restart | 0 | 23; 279 | 4.9; 186 |
| Pause of 7 s | 0 | 13; 219 | 8.6; 170 |
| Crash and restart, almost no writes | 0 | 23; 31 | 18; 27 |
| Pause of 5 s, almost no writes | 0 | 15; 26 | 7.6; 15 |
| 300 ms every 1 to 3 s, almost no writes | 0 | 8.1; 20 | 5.9; 51 |

The tail of 200 ms appears at every site and disappears with the writes, so it is the wait for releases that the failed holder delays. No hedge shortens that.

## What a second copy costs

| Copies | WAN bytes received by the site | CPU of its three nodes | Check p99 with a stuttering node, without the proxy |
|---|---|---|---|
| 1 | 0.62 MB/s | 0.44 core | 369 ms; with the proxy, 340 to 418 |
| 2 | 1.24 MB/s | 0.46 to 0.59 core | 260 ms |

Only both together remove the pauses from the tail. Feeding the second copy from the first would save the WAN traffic, and is not built.

## With postponed visibility

`scripts/isolation.sh`: five sites of three nodes with TLS on 12 CPUs of the shared machine, and 1,000 checks a second at each. One run of 25 to 60 s for each row. No check failed.

| Fault at one node | Copies | p99; p99.9 in ms through the proxy | At an untouched site without it |
|---|---|---|---|
| None | 2 | 2.9; 5.5 | 2.1; 3.9 |
| None, at a load average of about 100 | 2 | 5.6; 11.1 | 4.0; 7.5 |
| Crash for 20 s | 2 | 2.4; 4.6 | 1.7; 3.5 |
| Pause of 20 s | 2 | 2.9; 5.1 | 2.3; 4.3 |
| 300 ms every 1 to 8 s | 2 | 3.0; 6.6 | 2.4; 4.7 |
| The same | 1 | 397; 532 | 2.7; 5.6 |

The proxy sent 1.2 to 2.5% more reads without a fault. It added 0.22 to 0.30 ms at p50, which misses 0.2 ms. In one run with all three, a relay in C that only copies bytes
added 0.16 ms, the proxy 0.30, and 0.27 once it sent before its next read and allocated a reply once. Half of its CPU time is in the kernel, and the rest has no peak.

The second copy took a non-voter site from 0.79 to 1.56 MB/s of WAN input and from 0.36 to 0.50 core, and a voter site from 0.55 to 0.78 core.
By the read tail, `init` should always choose two. But in a site of two nodes each would then carry all data and writes, and at the peak such a layout is already limited by the voters'
output. So it chooses two only if a site has three nodes or more and none has two.

Stock readers with a timeout of 2 s left a crashed node within 1.2 s and a stuttering one within 0.7 s of its second pause. The slot map dropped a paused node after 1.5 s, and in three runs the five
libraries followed within 2.0 to 4.3 s, except go-redis once at 9.1 s. The slots of a node that had stuttered first took over 30 s to return, because
any delay of 25 ms restarted its 20 s. They now return after 20 s.
