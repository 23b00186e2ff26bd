# Runs on separate machines

One machine hides what a node does when it is short of CPU. These runs used world40 with emulated delay on 40 small VMs, TLS,
and chrony served by one node. Voters had two cores and the others one, shared with the load generator. The VMs' network
tunnel took about 0.6 core at a voter and 0.15 elsewhere. The VMs differed in speed by up to a factor of two, with up to 30%
steal. Each row is one run at stripe load: 120,000 reads and 2,400 writes a second.

## What broke

| Commit | Ranges | Lease transport | Result |
|---|---|---|---|
| 8227c7d | 4,096 | TCP | The preload started an election storm: 137,000 to 299,000 elections a voter; 1 of 72,136 writes succeeded |
| 8b4527c | 256 | TCP | No storm, but 11% of writes refused; check p99 418 ms at the worst site |
| 8b4527c | 4,096 | TCP | Storm again: 0.4% of writes succeeded |
| 4304046 | 4,096 | TCP | No failure; write p50 639 ms, p99 778 ms; check p99 5 ms at the median non-voter, 102 ms at the worst, 17 to 36 ms at voters |
| 16e4027 | 4,096 | datagram | No write and 0.2% of checks succeeded |
| 2075a72 | 256 | datagram | The same |
| 2075a72 | 256 | TCP | The fault run below |

No run had a wrong reply, apart from absent keys after a preload that had not finished.

**The storm.** A voter that was busy for 200 ms counted as failed, which caused about a thousand elections, whose work caused the
next silence. It outlasted the load by up to a minute. Packet loss was the first guess, and wrong: there were no TCP timeouts. Write
windows at the origins, a longer silence timeout after a false alarm, slower elections and longer batches under CPU pressure ended it.

**Datagrams.** Each voter's kernel dropped 90,000 to 280,000 datagrams in a run because the socket buffer was full. The likely cause
is that one goroutine reads the socket and waits for the engine's lock for each message, where TCP gives each peer a turn.
The same binary and data carried the load over TCP. Datagrams did work on 8 sites at a tenth of the load.

**The read tail** follows the machine. Where the node needed 0.18 core, check p99 was 2 to 3 ms; where the same work needed 0.27 to
0.31, it was 7 to 25 ms. `GOMAXPROCS=2` on one core changed nothing. Voter machines were 75 to 85% busy. The feed is spread unevenly:
the busiest voter sent 59 MB/s, and the median one 25.

## Faults at stripe load

Before the first fault, check p99 was 328 ms at the worst site, whose VM had 39% steal, and 37 ms at the worst voter site. Writes had a p50 of 672 ms.

| Fault | Slowest write elsewhere | Failed elsewhere | Worst check p99 elsewhere |
|---|---|---|---|
| Power loss of a non-voter | 976 ms | none | 123 ms |
| Pause of a non-voter for 5 s | 4,770 ms | 590 writes, 6,008 checks | failures at one voter site |
| Partition of a non-voter site | 3,852 ms | 6 writes | 426 ms |
| Partition of a voter site | 2,272 ms | none | 74 ms |

Three of these miss their targets. The failures at the voter site began when the paused machine resumed, and lasted 6 s.
The likely cause is that machine's backlog of 5,000 checks, forwarded to its nearest voter while it had no lease.

## Power loss

Eight sites, 1,024 ranges, 30,000 reads and 600 writes a second from a machine that stayed up. Unsynced writes were discarded at two
voters, and then at all five, each time once with the runtime directory kept and once with it emptied. The cluster recovered by itself
each time, and the history with its read-back of 64,463 keys had no violation. Losing two voters failed nothing at the other sites.

## Emulated against real delay

Two 8-site clusters ran side by side with datagrams, at 12,000 reads and 240 writes a second. The network applied the delay, loss
and partitions to the first, with an MTU of 60,000. Its voters had two cores, and those of the second one.

| Slowest write at sites without a fault | Network | Emulation |
|---|---|---|
| No fault | 537 ms | 545 ms |
| 1% loss | 952 ms | 946 ms |
| Non-voter site partitioned | 834 ms | 913 ms |
| Voter site partitioned | 1,371 ms | 1,246 ms |

## The procedure

- Partitions in a schedule use the emulation, which each node applies by its own clock, so that they start everywhere at once.
- `chronyc waitsync` never returns on the reference, and elsewhere returns with a bound of half a second unless it also limits the skew.
  With that limit, chrony needs 6 to 11 s, and the bound is 0.4 to 2.1 ms.
- The preload ran at about 3,000 keys a second, limited by the voters' CPU.
