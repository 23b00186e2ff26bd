# Relays

**Problem.** Only a second copy hides a stalled machine from a site's checks, and each copy followed a voter. So 2.23 copies of each value crossed the WAN into such a site,
with headers and parity. At 40 sites with one copy, the busiest voter site sent 10.2.

## Within a site

| Option | Outcome |
|---|---|
| The first copy acts as a voter does: subscriptions, a retained log, snapshots | Not built. A non-voter drops an entry once it is stored, and only voters can verify a copy (R8) |
| It forwards only uncommitted entries | Not built. Every new term and roster entry would send its range to a voter and back, at the time of a failover |
| It forwards what arrives, retains nothing, and refuses a follower that is behind its store (**chosen**) | 1.14 to 1.20 copies on real processes (up to 1.40 on a busy machine), and 1.09 at most non-voter sites of the simulator's world40 |

A committed entry from a relay needs no watermark, so a relay with a history that restored voters lack could spread it. It therefore sends those only with a lease.
At a voter site the first copy is the voter, and the second left it only because of the costs for followers and bytes. It now pays neither within a site.

The follower uses an ordinary lease stream to its relay, which brings liveness, health and flow control. That had one side effect, which the simulator found: the stream made the relay the
follower's only "holder", so one congested relay was a general overload, in which the follower kept its relay. Reads waited for 245 ms until the fault ended. Only subscribers count now.

CPU time was unchanged within the noise: 0.40 to 0.42 cores at a voter against 0.42 to 0.45, and 0.12 to 0.19 at a non-voter against 0.13 to 0.19, at 1,500 writes a second.

## When is an entry overdue?

A follower can fetch an entry by `visible_at` only if it asks a round trip earlier. Johannesburg is 128 ms from its nearest voter, and a normal feed may reach it later than that.
These are the slowest reads there in `TestSlowRelayDelaysNoRead`, over five faults of the relay:

| Deadline | Slowest read, ms | Copies at the worst non-voter site of world40 |
|---|---|---|
| That time, but never before the latest normal arrival (the longest round trip and three flushes) | 24 to 73, by the phase of the fault | Not measured |
| Never before the measured usual arrival for that leader, plus 30 ms | 5 | 1.52. When the relay moved to a farther voter, the estimate followed by 20 ms a step, and the suspension lasted |
| The same, with a new estimate after each suspension | 84. A filling link taught the estimate its delay | 1.13 |
| The first, but at most 50 ms after that time | 5, and 26 over eight phases of a crash | 2.11: one site always suspended its relay |
| The same, and the relay of a far site prefers near voters (**chosen**) | 5 | 1.10 |

I expected measurement to beat a fixed bound. It only moved the failure to gradual faults, whereas the bound limits the wait whatever the relay does.
Under a heavy feed, the cost of a path's bytes outweighs the preference for near voters, so the farthest sites may then fetch two copies. That was not measured.

A suspension covers all ranges of the relay, because at a low rate each range would otherwise learn of the stall through a read of its own. The relay keeps sending meanwhile. That
shows whether it is still late, and its return needs no handover. A late feed does not count while most voters are congested, since a second feed would add to the overload.

## A slow relay on real processes

Three voters and three sites with two copies ran 1,500 writes a second on four CPUs of a busy machine. One relay was slowed for 10 s. No request failed at any other node.

| The relay has | Write p50, before and during | Check p99 at its follower, and before at all sites |
|---|---|---|
| A twentieth of a CPU | 583, 583 | 9.7, 10.1 |
| A stalled disk | 583, 554 | 7.2, 10.1 |
| 40% of the bandwidth, in three runs | 583, 612; 583, 612; 554, **644** | 10.7, 10.1; 12.4, 11.2; 15.9, 7.2 |
| The same without relays, in two runs | 554, 527; 644, 644 | 2.3, 5.3; 11.8, 15.9 |

With that bandwidth, write p99 was 870 to 960 ms with relays, and 610 to 750 without. The limit also covered the node's traffic within its site, which uses TCP. My guess is that TCP fills the queue
and so drops lease datagrams, whereas the datagram streams slow down. A follower now leaves its relay when both feeds lag, but the p99 stayed at 870 ms in one run.

`scripts/compare-relays.sh` stops the relay for 16% of the time. That machine's noise exceeded any effect: check p99 was 2.9 to 6.3 ms with relays, and 0.8 to 10.4 without.
On an idle machine it was 1.0 to 1.4 with relays, and 1.0 to 2.5 without. With the voter 20 ms away, stops of 10 ms kept the relay suspended, so the site fetched 2.2 copies. At 100 ms they fit into the lead.

## Regions

Nodes measure round trips only to voters. So a region is the sites that share their nearest voter site, which needs no probes and no agreement: that voter knows all of their distances.
Only the nearest third relays, so the detour is short and each sends under three copies. Rendezvous hashing assigns the ranges, so the loss of a relay moves only its own.

In the simulator's world40, the busiest site sent 3.6 copies instead of 10.2 with 256 ranges, and 4.9 with 32, whose hashes are uneven. With the first deadline above, write p50 was unchanged, and the slowest reads at other sites were:

| Fault, ms | Without regional relays | With them |
|---|---|---|
| A non-voter, or the busiest relay, pauses for 10 ms or for 160 ms, 16% of the time | 6; 26 | 6; 18 |
| Its feed is 400 ms late | 7 | 6 |
| It crashes | 7 | 22 |
| A voter stops | 48 | 45 |

On real processes with one regional relay, check p99 was 0.9 to 1.0 ms while that relay was stopped 16% of the time. A relay short of CPU or bandwidth was not tried there.

**`regional_relays` is off by default** although these pass. The simulator has no congestion control, and a follower's paths from the voters are almost idle until its relay stalls. They must then
carry a share of the whole feed at once, for up to a dozen sites. No run on separate machines has shown that they do. Each node also renews up to a dozen more streams while it is idle.
