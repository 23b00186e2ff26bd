# Paths that carry only some traffic

When a voter's path MTU fell without ICMP, leases still passed, so nothing failed over, and 6 to 20% of a healthy site's writes ended `UNCERTAIN`.
When UDP was dropped, a stream stalled for 4 s and lost its messages, and the node refused reads for 7.6 s.

| Decision | Rejected, by argument |
|---|---|
| A ping on TCP separates blocked UDP from a pause or a partition | Switching at the first timeout is a round trip faster, but moves every paused node's peers to TCP |
| The unacknowledged segments travel on the existing connection, and the receiver drops duplicates | A new connection takes three more round trips, and loses messages |
| The same ping exposes a forgotten session | A stateless reset needs a key that survives restarts, or lets anyone end a session |
| Probes of four sizes at once, after the loss of a large segment that no later full one contradicts | A binary search takes a round trip for each step. Always using 1,232 bytes costs up to seven times the packets |
| Oversized segments are resent in fragments | Renumbering would break parity and acknowledgements. IP fragments are often dropped on the same paths |
| A peer that cannot be dialled fails as a whole | Judging health by replication in the engine would also suspect a peer that is only slow |

The first version counted the probe timeout from the last acknowledgement, so a simulated black hole at 300 ms delayed a message to 1,189 ms. Counting from the
transmission of the segment gives 890 ms.

## Real packets
Five voters and two non-voters with TLS in network namespaces, with the delays of world8, on a shared machine. The fault applied to one node for 14 s, under batches of
twenty 2 KB writes. No write failed, and no read was stale.

| Fault | Slowest write elsewhere, ms | At the node | Its slow or refused reads |
|---|---|---|---|
| UDP dropped, non-voter, two runs | 615, 636 | 1,691, 1,723 | 0.8 s |
| UDP dropped, voter | 763 | 1,386 | 1.1 s |
| TCP dropped, voter | 603 | 666 | None |
| MTU 1,300 without ICMP, voter, two runs | 1,191, 1,288 | 1,197, 1,261 | 0.1 s |
| The same with ICMP, fragments dropped | 1,211 | 1,188 | None |
| Without ICMP from the start: ready after 8.4 s instead of 2.5 | 635 | 670 | None |
| Without ICMP, `lease_transport = "tcp"` | **3,523** | 3,579 | 1.9 s |

The last row exceeds the lease period once. The likely cause is that a write needs several connections in series, and each is replaced only after its own timeout.
A replacement also loses the messages in flight. In the fault suite, a black hole at a voter alone gave a slowest write of 0.8 to 1.2 s in six episodes, but 1.1 and 1.7 s
while some streams were still on TCP after dropped UDP.

## Small segments from the start
The write of 3,523 ms above crossed several TCP connections, each of which needed its own receipt timeout. Between sites, all connections but
those for snapshots now begin with segments of 1,220 bytes, so there is nothing to detect. By calculation that adds under 1% of headers at an MTU of
1,500; with jumbo frames and `lease_transport = "tcp"` it is seven times the packets, whose CPU cost was not measured.

| Rejected, by argument | Reason |
|---|---|
| Replacing all connections with a peer after the first | The request, Raft and the feed use different pairs of nodes, so the timeouts still add up |
| Periodic full-size probes on every connection | Idle traffic, and a write still loses its messages once |
| The route's MTU as the bound of datagrams, which used to be the connection's MSS | It ignores MSS clamping, so such paths would be reported as black holes. A second dial without data measures the MSS instead |
