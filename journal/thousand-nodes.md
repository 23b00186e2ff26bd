# A thousand nodes

## The question

An [earlier run](all-the-sites.md#the-run) with 999 nodes had 56 unready ones after a tenth of the peak, and recorded no cause. Why are they unready, do they become ready again, and does a cluster of that size survive ordinary faults?

One machine cannot answer it: the nodes took about 260 cores and 390 GB. The smallest cluster has two machines of 6 cores at each non-voter site, and four of 8 at each voter site, with 25 nodes a site.

## The run

`7eba12b6` with TLS, chrony, two copies a site, 512 ranges and `memory_limit = 1536MiB`. Each machine asked its nodes for their status every 4 s. The median machine lost 1 to 4% of its CPU time to steal, a tenth lost over 15 to 30%, and the worst 50 to 70%.
The machines' traffic passes through a tunnel that has one core, which carried about 60,000 packets a second before it dropped some.

| Phase | Writes a second | Unready nodes | By the nodes' own status |
|---|---|---|---|
| Before the bootstrap | | All | 997 were congested, and the median machine was 6% idle: [handshakes](bugs/dials-prolong-congestion.md) |
| 20 s after it, idle | 0 | 13 to 26 | Most were excluded for a lack of CPU or for their round trip |
| A preload in bulk mode, 50 s | 3,600, falling to 700 | 160 to 970 | They lacked a lease or a leader. Up to 103 were excluded for their network |
| Paced loads of new keys, a third of them freezes | 1,200 | 80 to 520 | The same. Up to a half of the writes ended `UNCERTAIN` in one load, and under 3% in the other |
| 15 to 40 s after a load | 0 | 13 to 28 | 11 to 15 without a lease, for good, and up to 12 excluded for a lack of CPU |

## The answer

The nodes are unready for three measured reasons:

1. **The voters' machines send too many packets.** At 1,200 writes a second, nine of the 20 sent 58,000 to 83,000 packets and 30 to 89 MB a second, and their tunnels dropped 9 to 17%. One copy of each entry for each holder would be about 5 MB a second a machine.
   Most of that was [parity, which the losses themselves caused](bugs/parity-prolongs-congestion.md). Also, 20 to 40% of the applied entries arrived twice. Lost lease packets then cost holders their leases.
2. **Two machines stayed saturated by their own dials** after the load. That is [fixed](bugs/dials-prolong-congestion.md).
3. **Nodes on machines with heavy steal are excluded,** as designed.

The others were ready again within about 15 s of a load's end, which fits the earlier run's 56 and then 11. The purchase load and the faults were not run, because the saturated tunnels would have decided them.

Smaller finds: a node verifies the certificate chain of each admin connection to its neighbors every second, which took 2% of a core in a site of 25. chronyd did not reach 0.2 ms within 90 s on 7 of the 90 machines.
The run held 580 cores for 10 minutes, of which a failed start wasted four.

## The second question

With the two fixes, does the same cluster carry a tenth of the peak, stay ready, and survive a pause, a restart and a voter site's partition?

One run of `44cf3c32` on other machines, of which the median lost 6 to 16% to steal, and a tenth over 27 to 50%. It held 580 cores for 7 minutes.

| | First run | Second run |
|---|---|---|
| Idle share of the median machine before the bootstrap | 6% | 32 to 52%, while the nodes started |
| Preload in bulk mode | 300,000 keys had not ended after 50 s | 150,000 keys in 25 s. Up to 980 nodes were unready in its first 8 s |
| Writes a second | 1,200, with up to 520 unready nodes | 6,012, beside 300,000 reads, with 44 to 114 |
| Why those were unready | No lease or leader | Nearly all were excluded for a lack of CPU |
| Bytes a second from a voter's machine | Up to 89 MB, with 9 to 17% dropped | 21 to 26 MB at the seven sampled ones, with none dropped |
| Entries that arrived twice | 20 to 40% | 1 to 6% |

| Fault | Failed writes and checks elsewhere | Slowest write elsewhere | Failed writes at the site |
|---|---|---|---|
| A non-voter paused for 10 s | 0 | 2,810 ms | 0 |
| A voter killed, and started 10 s later | 0 | 2,309 ms | 1 |
| A voter site cut off for 12 s | 0 | 2,589 ms | 54 |

The check limit held at 24 of the 40 sites, and the history had no violation, with a clock error of 50 ms allowed. In all, 390 of 782,000 writes and 3,907 of 13 million checks failed, the latter all at London.
There one voter machine lost its connections in the last seconds of the load, after a burst of steal, and had not recovered two minutes later. Its read-back failed. Its dials still saturated its tunnel, so they [now back off](bugs/dials-prolong-congestion.md).
Under such loss a node also concludes that TCP is blocked, and closes all connections to that peer, which adds dials. That is unchanged.

## The third question

The budget of parity and the backoff of dials both changed after the second run. Does the cluster still carry a tenth of the peak, and does a voter's machine that loses all its connections now return?
The cluster is the same, since the congestion needs that many peers for each machine.

One run of `a012db5e`, with up to 52% of steal, which held 580 cores for 10 minutes. **The congestion is not fixed.**

| | Measured |
|---|---|
| Preload of 150,000 keys | 21 s. In its worst 10 s, 30% of the readiness probes failed |
| Reads and writes that succeeded, a second | 296,832 and 5,954, without a violation |
| Unready nodes during the load | 47 to 70 |
| A voter's machine cut off for 15 s | Its sampled node was ready within 10 s of the end |
| Failed requests | 135,128 checks and 7,921 writes. Two congested voter machines and the one that was cut off had all the failed checks that the generators had logged 5 s before the end, and all but 53 of the writes |

The two machines became congested without a fault, in the warm-up and at second 28, while they lost about a third of their CPU time. They recovered about 115 and 60 s after the load had ended. The read-back of one timed out before that.
One was examined while it was congested:

| On that machine, with six voters | Before | Congested |
|---|---|---|
| Outgoing TCP connections a second | 1 to 16 | 2,000 to 3,900, and later 400 |
| Incoming ones that were reset before their handshake ended, a second | | 5,300, with 24,000 pending |
| TCP segments received a second, and datagrams | | 93,000, including those within the machine; 10,500 |
| The tunnel's core | | Fully used |

Three mechanisms add packets to such a machine. Their shares are not measured:

1. Dials are paced only for a silent peer. One that acknowledges datagrams is dialled every 90 ms on each channel, since a failed dial counts as blocked TCP, and then closes every connection with it.
2. Streams fall back to TCP, which the log reported over 2,500 times. Between sites its segments have 1,232 bytes, where the datagrams had 8,952. That multiplies the packets only on a network with jumbo frames.
3. Dials of the admin port [outlived their requests](bugs/admin-dial-outlives-request.md). That is fixed.

The first two treat a congested path as a filtered one. A node could tell them apart, because congestion affects all its peers in both protocols, but its peers cannot. No such change was built: it alters the detection of blocked paths, and only this cluster shows the congestion.
