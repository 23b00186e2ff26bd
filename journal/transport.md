# Transport: CPU per message

A node that does not vote must idle under 3% of a core while it sends and receives 100 messages a second, WAN
emulation included. At that rate the cost is thread wake-ups, not copying.

## Method
Eight processes, one per site of world8, on loopback in a shared 32-core virtual machine, each with `GOMAXPROCS=4`.
Each sends 100-byte messages to the seven others in turn, on a ticker of 50 ms (100 messages/s) or 5 ms (higher rates).
The figures are one process's CPU time over 3 s, ticker included, as the range of three alternating runs.

## Results, in percent of one core
| Variant | 100/s | 10,000/s | 100/s, emulated | 10,000/s, emulated |
|---|---|---|---|---|
| Ordinary system calls, `time.Timer` | 2.0-2.7 | 66-76 | 5.5-6.5 | 41-44 |
| `RawSyscall`, `time.Timer` | 1.4 | 46-57 | 3.1-3.5 | 24-26 |
| `RawSyscall`, timerfd on a 1 ms grid (chosen) | as above | as above | 2.5-2.6 | 21 |

- **`RawSyscall` for non-blocking reads and writes.** An ordinary system call wakes the Go runtime's monitor thread if
  the process was idle. Since a raw call cannot be preempted, each transfers at most 256 KiB.
- **A timerfd for the delay queue.** `RawSyscall` alone missed the target. A `time.Timer` wakes the monitor thread too,
  and often polls twice because the poll timeout is in whole milliseconds. The timerfd and the grid were measured only
  together. Messages arrive 0.5-0.9 ms after their emulated delay at the median, and at most 1.5 ms after it at p99.
- **Emulation is cheaper than none at 10,000 messages/s**, which was unexpected: the delay queue coalesces messages,
  while a direct `Send` makes one write each (7.8 µs on loopback). Callers should batch per peer.

## Not tried
Omitting the read that returns `EAGAIN` after a short read would save one system call per wake-up. With edge-triggered
polling it misses a FIN that arrives together with data.

# Transport: TLS

A `tls.Conn` cannot resume a partial write, so it cannot sit on a non-blocking socket. A writer goroutine for each link would
cost the wake-up that the direct write avoids. Instead, the `tls.Conn` writes into a buffer, and the link passes that buffer to the
socket in one non-blocking call; only a remainder wakes the writer. The certificate is compared with the claimed node ID before
a cluster ID can be adopted. TLS adds 22 bytes to a batch and one round trip to a connection.

# Transport: packet loss

A read waits if a value or its release arrives after `visible_at`, and the lead follows the slowest recent delivery. So the tail of
every channel counts: the request, Raft, the feed and the lease stream are in series. The aim is check p99 of at most 5 ms and
write p99 of at most 1.5 s at 1% loss.

## Design of the datagram streams
- **Each stream belongs to a TCP connection**, which provides authentication, a fresh secret, notice of a restart, and the existing
  argument for order across restarts. A handshake over UDP, or QUIC, would have needed a second argument.
- **Sliding-window parity over GF(2).** A parity packet is the XOR of all new segments and a random half of the last 64
  unacknowledged ones. Rejected by calculation: repeating what is unacknowledged costs a round trip's worth of copies (30 at
  10 ms and 300 ms); one XOR for each block of 8 fails on 0.08% of packets at 1% loss, which is a stall each second on a feed of 1,000
  packets/s; GF(256) needs fewer packets for a double loss, but has no vectorized implementation in the standard library.
- **Parity only after a loss.** Without loss, 100 renewals take exactly 100 packets, acknowledgements included.
- **A window of twice the measured bandwidth-delay product**, halved above 15% loss.

Simulated, one-way delay 150 ms, lateness of a message at p99 and at worst (`TestParityHidesLoss`, 800 messages):

| Messages | 1% loss | 5% loss | Parity packets per segment at 1%, 5% |
|---|---|---|---|
| 40 B each 50 ms | 15, 350 ms | 15, 15 ms | 1.7, 3.3 |
| 300 B each 10 ms | 5, 15 ms | 15, 60 ms | 0.6, 0.6 |
| 2.1 KB each 70 ms | 15, 15 ms | 30, 120 ms | 1.4, 2.2 |
| 12 KB each 10 ms | 20, 30 ms | 20, 50 ms | 0.11, 0.27 |

The 350 ms is one loss that parity did not repair. A bulk transfer through a simulated bottleneck (2 and 20 Mbit/s) uses 87-98% of it
with a deep queue, and 65% with a queue of 50 ms, where it loses 15% of its packets. Fairness to competing TCP flows is not measured.

Failed at first: with bursts of 64 packets at any window, retransmissions outside the window, and parity during congestion, a
2 Mbit/s link with a shallow queue ran at under half its rate. With those fixed a 20 Mbit/s link did the same, because an
acknowledgement listed only 32 ranges, which bounded repair to 32 gaps for each round trip. It now lists 256.

## Real packets
world8, two nodes a site, each site in a network namespace behind a user-space forwarder that delays and drops IP packets; MTU 1500,
TLS, 1,024 ranges, one 32-core machine. The purchase workload at 60,000 reads/s and 1,200 writes/s on 30,000 keys. Each row is one
run of 10 to 25 s after 8 to 14 s of warm-up. Checks are those of the worst site, times are in ms, and no reply was wrong.

| Transport | Path | Check p99 | p99.9 | Write p50 | p99 | WAN bytes per write | Cores: voter, non-voter |
|---|---|---|---|---|---|---|---|
| datagram | no loss | 2.0 | 3.9 | 438 | 524 | 18,045 | 0.35, 0.24 |
| datagram | 1% loss | 1.9 | 3.9 | 459 | 1,180 | 24,137 | 0.40, 0.27 |
| datagram | 5% loss | 1.8 | 3.2 | 487 | 623 | 27,134 | 0.42, 0.27 |
| datagram | 1% loss, 0-50 ms added to each packet | 1.7 | 3.1 | 582 | 680 | 27,820 | 0.50, 0.34 |
| TCP, BBR | no loss | 5.3 | 188 | 549 | 762 | 17,951 | 0.51, 0.31 |
| TCP, BBR | 1% loss | 2,163 | 3,310 | 983 | 3,408 | 28,930 | 0.43, 0.28 |
| TCP, BBR | 1% loss, 0-50 ms added to each packet | refused | | refused | | | |

These figures made `datagram` the default, until it failed under overload (next chapter).
- The TCP runs had 4.5% of their CPU time taken by the host, against 0.1%, so their CPU figures and check p99 without loss are
  overstated. An earlier TCP run on a still busier host gave check p99 414 ms and write p99 1,753 ms at 1% loss, and the same write
  latencies without loss (557 and 762 ms).
- With jitter, which reorders packets, TCP refused 41% of checks and 82% of writes in the first 5 s. There is no TCP
  result at 5% loss: both attempts ran out of time.
- Unexpected: TCP's writes are 110 ms slower without any loss. BBR's pacing and its periodic reduction to four packets are the likely
  cause; this was not isolated. The WAN emulation runs over loopback and does not show it.
- The write p99 of 1,180 ms is from the run in which loss began. Probably the first loss on each path, which has no parity, raised
  the lead.
- Datagrams for the lease stream alone were not measured. The value travels on Raft and the feed, which would still stall.
- Thin-stream options for TCP were not tried: they shorten a timeout, but a retransmission still costs a round trip.

After a non-voter site was cut off for 6 s under that load, it stopped refusing reads 0.8 s after the repair with datagrams and 0.7 s
with TCP (resolution 0.25 s). That is the three round trips of a new connection and a lease request. Reads of recently written keys stayed
slow for 3.6 and 3.0 s while the site caught up. Doubling the window on every acknowledgement cut a simulated 8 MB catch-up from
2.4 to 1.9 s, but raised the loss at a shallow queue from 16% to 21%, and was not kept.

## CPU of a non-voter
world8, emulated, TLS, on a busy machine, one run each; the whole process.

| | Idle | 600 writes/s |
|---|---|---|
| TCP | 2.7% of a core, 310 wake-ups/s | 15.9%, 1,989/s |
| Datagrams: one reader, `recvmmsg`, segmentation and receive offload | 2.5%, 286/s | 15.7%, 1,418/s |

A third of the loaded profile is the Go scheduler going to sleep and waking, and 14% is sending. Five voters that each flush every
10 ms cause 500 arrivals a second, and the emulator as many timer expiries for the replies. A timer grid of 4 ms in place of 1 ms saved only
10-12% of the wake-ups and adds 1.5 ms to every emulated hop, so it was not kept. The remaining lever is the engine's flush interval.

# Transport: datagrams only under loss

`datagram` was the wrong default. On 40 virtual machines with 2-core voters it collapsed under the full load and did not recover: the
voters' kernels dropped 11-14% of datagrams at the receive buffer, and lease streams stalled for 2-4 s, against 20-200 ms with TCP.
(That run also followed a restart of all nodes, so the transport was not the only difference.) Without loss a voter used 0.49 of a
core against 0.31. The comparison above missed both: its voters had idle cores, and its TCP runs had a busier host.

## Design of `auto`
- **Each connection has both streams, and a marker passes the turn.** One goroutine at the receiver reads a stream up to its marker
  and then the other, so order needs no sequence numbers and a switch needs no round trip. Reconnecting in the other mode was rejected:
  it takes three round trips and loses what is in flight.
- **That goroutine calls the handler**, so the UDP reader no longer waits for the engine's lock, and a lease does not queue behind
  another channel's messages. At 8 MiB a session drops its packets, which stops its sender.
- **Loss is TCP's acknowledged retransmissions less D-SACKs**, in two consecutive samples 250 ms apart, and not during a timeout.
  One loss does not switch, two within 30 s do. These thresholds are not tuned.
- **Overload is reported on the TCP connection**, which the overflow does not affect. It overrides loss for 15 s.
- **A probe precedes the first switch**, so blocked UDP leaves a path on TCP.

## Results
The setup of "Real packets" at half the load, one run each. The host took up to 36% of the CPU time, and the load generator was 48-115 ms late
at p99, so check p99 here measures the machine: **the 5 ms aim is not confirmed for `auto`.** No reply was wrong.

| Path | Datagram streams | Reads without a wait | Check p99 | p99.9 | Generator late, p99 | Write p50 | p99 |
|---|---|---|---|---|---|---|---|
| No loss | 0 | 98.9% | 98 | 130 | 88 | 672 | 950 |
| First 10 s of 1% loss | 163 after 4 s, 209 at the end | 99.0% | 59 | 983 | 48 | 639 | 811 |
| 1% loss, afterwards | 217 | 99.1% | 133 | 191 | 115 | 623 | 778 |

The onset costs a tail of about 1 s, and one write failed in it. Streams with few packets switch last. At the full load this machine
was saturated (the generator was 11-13 s late, with and without loss); no stream left TCP until loss began.

At a quarter of the load, both nodes of a voter site shared one CPU with 40 busy loops for 8 s. No other site had a failure. The site
itself refused no read after the CPU returned, and its last failed write began 1 s later without loss (on TCP) and 2.2 s later at
1% loss (on datagrams). No buffer overflowed, so only unit tests cover the overload report. The 40-machine run was not repeated.

# Transport: congestion control on long paths

The setup of "Real packets" at the full load, without steal. The first row is what `auto` did on a path without loss.

| Without loss | Check p99 | p99.9 | Write p50 | p99 | First 8-10 s of 1% loss: check p99; write p99 |
|---|---|---|---|---|---|
| TCP, BBR, three runs | 97, 2.2, 2.3 | 299, 160, 141 | 647, 598, 590 | 1,065, 1,163, 942 | 87; 967 (one run) |
| TCP, CUBIC, two runs | 2.2, 1.9 | 4.2, 3.3 | 496, 479 | 770, 696 | 2,589, 2,458; 2% failed, 2,621 |
| The same with `tcp_slow_start_after_idle = 0`, one run | 1.8 | 3.2 | 451 | 532 | Not run |
| **Datagrams from a round trip of 10 ms** (`aef105e`), three runs | 2.2, 2.0, 2.0 | 3.9, 3.5, 4.0 | 455 | 541 | 21; 721 (one run) |

BBR was indeed why TCP's writes were slow, but the guess that CUBIC is the cure was wrong: it stalls for seconds when loss begins.
Datagrams met the aim under lasting loss too, with a check p99 of 1.8-2.0 ms at 1%, at 5%, and with jitter. The emulation on loopback shows none of this.

**They were the default for an hour, and were reverted.** On 40 VMs with a real round trip of 120 ms at stripe load, the voters lost 0.3 to 0.9% of their datagrams
without any injected loss, probably in the VMs' tunnel. No receive buffer overflowed, so the overload report almost never came and the streams stayed on datagrams. One voter fell
seconds behind, elections followed, and 11% of the checks failed. On the same VMs `tcp` failed nothing in 30 s, and neither did `auto` with BBR in 60 s, which never switched. With 1% injected loss
`auto` failed nothing either, but the worst voter site had a check p99 of 2.2 s. A slow tail is the smaller harm, so `auto` is again TCP with BBR until a path loses packets.
The cause of the collapse was not traced. Next to try: a fallback that reacts to queueing delay, and CUBIC with a quicker switch at the first loss.

## Under a fault

`faultsuite --topology world40 --keys 15000 --non-voter-dir /dev/shm --scenarios n-crash,v-crash --seed N` for the seeds 1, 2 and 3,
alternating, at commit `3dcb090` on one 32-core machine. Figures are in ms, at the untouched sites. The check p99 is the worst site's over
an episode of only 6 or 12 s, so it varies widely with the stall's share of it. The default's second run had 5% steal.

| | Non-voter crash: slowest write | Check p99 | Voter crash: slowest write | Check p99 |
|---|---|---|---|---|
| `auto` (TCP under emulation) | 897, 804, 880 | 5.0, 169, 207 | 1,259, 1,306, 1,517 | 7.0, 32, 74 |
| `tcp` (up to 3% steal) | 782, 792, 878 | 65, 179, 194 | 1,211, 1,256, 1,588 | 5.8, 4.9, 40 |
| `datagram` | 1,085, 849, 867 | 14, 73, 114 | 1,184, 1,361, 1,954 | 6.6, 11, 358 |

The first two rows use the same transport, so they show the noise. Only two of `datagram`'s writes and one of its p99s lie well outside it.

# Transport: datagrams by default

TCP missed the goals on real paths without loss, and datagrams had collapsed on 40 VMs for an unknown reason. `auto` now uses
datagrams wherever a probe passes. The detection of loss from TCP's counters and the value `datagram` are deleted.

## Why the VMs collapsed
Five 4-core voters and 35 2-core non-voters, a real round trip of 120 ms, stripe load, 25 to 35 s, one run a row. "Contended"
is eight busy loops on each voter. Times are in ms, and checks are those of the worst site. The median site's p99 was 4 ms in every run without failures.

| MTU | Voters | Transport | Failed checks | Check p99 | Write p50 / p99 | Voter cores |
|---|---|---|---|---|---|---|
| 60,000 | | 1,232-byte datagrams, as before | 0 | 12 | 504 / 573 | 0.78 |
| 60,000 | | The same, 1% loss | 0 | 13 | 418 / 492 | 1.02 |
| 60,000 | | Datagrams of TCP's segment size | 0 | 34 | 463 / 508 | 0.81 |
| 60,000 | | The same, from the onset of 1% loss | 0 | 9.7 | 446 / 520 | 1.00 |
| 60,000 | Contended | 1,232-byte datagrams | 25% | | | 0.76 |
| 60,000 | Contended | TCP | 0 | 41 | 496 / 598 | 0.51 |
| 60,000 | Contended | Datagrams of TCP's segment size | 0 | 29 | 475 / 557 | 0.63 |
| 1,500 | | TCP | 0 | 18 (p99.9 438) | 705 / 778 | 0.82 |
| 1,500 | | Datagrams, all written by `Send` | 0.09% | Failed; all sites 2,261 | 885 / 2,294 | 1.12 |
| 1,500 | | **Bursts written by the link's goroutine**, two clusters | 0, 0 | 7.2, 9.5 | 360 / 406, 397 / 557 | 1.01, 1.07 |
| 1,500 | | **The same, with the onset of 1% loss** | 0 | 10 | 471 / 549 | 1.06 |
| 1,500 | Contended | TCP; datagrams by `Send`; by the goroutine | 41%; 36%; 49% | | | 0.70; 0.81; 0.81 |

**The cost of each packet was paid under the engine's lock.** The engine calls `Send`, which encrypted and wrote up to 70,000 packets
a second. Even with large packets that was half of the engine's time in a profile. A voter on a slow machine fell behind, and
the elections that followed kept the engines busy: in a collapsed cluster, the review of ranges took three times the CPU of sending.
TCP had looked safe partly because the VMs' MTU gave it far fewer packets. So datagrams now have TCP's segment size, and
`Send` leaves more than four of them to a goroutine.

- **The first guess, a queue in the VMs' tunnel, was wrong.** During a collapse the tunnel used under half a core, and a TCP handshake took 122 to 160 ms.
  A packet rate limit on one machine did give the same symptoms, with TCP too, so the symptoms alone proved nothing.
- **The loss without injected loss** matched the drops of the tunnel device's transmit queue (7,288 and 7,428 at one voter). It turns on more parity, which adds packets.
- The earlier collapse did not recur on uncontended voters at an MTU of 60,000, so the machines of that day were probably slower.
- **Not solved:** voters that are short of CPU at an MTU of 1,500 collapse with every transport. Datagrams need a quarter more CPU than TCP there, so they probably reach that point earlier.

## Parity before the first loss
Parity used to start a round trip after a path's first loss. That loss stalled its stream and raised the lead for every site. Now a
stream always spends 5% of its bytes on parity, counting a small segment as a full one. The parity of small segments travels in the next packet, so
idle nodes send no more packets. The setup of "Real packets" on 12 cores, in the 12 s after 1% loss begins:

| | Check p99 | p99.9 | Write p99 | WAN bytes per write without loss |
|---|---|---|---|---|
| Datagrams, parity after a loss, two runs | 467, 141 | 770, 422 | 1,245, 1,311 | 17,800 |
| 6.25% always, one run | 2.5 | 6.3 | 541 | 19,450 |
| **5% always**, three runs | 2.3, 2.1, 2.7 | 42, 10, 4.9 | 606, 533, 549 | 19,160 |
| The previous `auto`, alternating with those | 6.7, 6.9, 475 | 1,049, 356, 1,016 | 1,196, 827, 1,262 | 19,000-19,800 |

The goal for bytes is 19,660. Without loss, the same three pairs gave a check p99 of 2.5-2.9 against 2.9-516, a p99.9 of 4.6-5.4 against 97-975,
and writes of 451 / 533 against 565-582 / 860-1,163. The generator was 1.0-1.5 ms late. At half the load it was 0.3 ms late, and the check p99 was 1.2.

## The window
- **A quiet stream may send 4 MiB/s at once.** With 256 segments, the write p99 after a bulk load on emulated world40 was 614 to 1,163 ms; it is now 565 to 639.
  Applied always, that floor kept a simulated queue of a second at 4.8 Mbit/s, so a sign of congestion suspends it. The queue then stays under 400 ms,
  after a first burst of 2.5 s.
- **A long round trip drains the queue.** A site was limited to 80% of the packet rate that it needed, behind a queue of 3 s. It fails either way, but with the
  larger floor and a drain to 128 segments that queue overflowed (10,000 drops), and with a drain to 48 it does not.
- **Draining at every rise of the delay was wrong.** When a voter site became 200 ms slower, the slowest write elsewhere took 1,376 and 1,963 ms, against 839 and 846 with TCP.
  A stream without a backlog now assumes a longer route first: 842 and 848 ms. The cost is at the limited site above, where
  35,900 checks failed in 15 s instead of 18,400 (TCP: 37,700).

## Emulation
Emulated clusters use datagrams too, so the fault suite tests the transport that users run. On world40 at 600 writes/s that costs 6 to 15% more CPU than TCP,
and an idle non-voter uses 2.0-2.2% of a core instead of 1.6%. With real packets it uses 2.4-2.9% instead of 1.8-1.9%.

## Not tried
CUBIC with a switch that resends what TCP has not delivered would need sequence numbers across both streams, and CUBIC missed the write goal anyway.
A fallback to TCP on queueing delay would not have helped the contended voters. Small messages are still written under the engine's lock, which is 15% of a voter's CPU on the VMs.

# Transport: version negotiation

Nodes required equal wire versions, so the documented rolling upgrade failed at the first wire change. The handshake now has a version
range and a length. The lowest version is where version 5 has its only one, so `35cd99b` logs `wire version is 6, expected 5`
(checked with that binary).

| Other obstacle | Decision |
|---|---|
| The shared settings were one string, so any new setting refused all older nodes | They are compared by name, and a name of only one node is ignored |
| Any byte from an acceptor meant overload | Only 1 does |
| Frame and datagram headers cannot be extended | Unchanged: they belong to one connection, whose version can select another layout |
| An older node drops an unknown field of the configuration, hashes the rest and relays it | A new field stays empty for one release, and a test pins the encoding. Preserving the field would not make the older node obey it |
| `/bootstrap` and `/faults` refuse unknown fields | Unchanged: no node calls them, and an ignored fault would make a test pass wrongly |

The engine does not get a peer's version. A queued message can reach the peer's next process, and entries are relayed, so a
connection's version does not say what the reader of a payload understands.

# Transport: emulation below the sockets

The transport branched on the emulator in five places and skipped the probe, so no fault test ran the probe and the switch after it.
It now uses `peersocket.Network`, which `wan` wraps. Removing `wan`'s import of `storage/disk` did not end the dependency on
storage, contrary to expectation: `security` imports it too, so the transport now takes three TLS functions.

- **Cuts now behave as TCP does.** A socket has no message boundaries, so a cut cannot drop messages. Bytes wait, the connection
  fails after 4 s, and none opens. Before, handshakes crossed cuts, so one direction of a one-way cut worked indefinitely, which a real
  network does not permit. The simulator still tests that case.
- **Handshakes still have no delay.** A delay would add two or three round trips to each first message of a dev cluster. It was not measured.
- **The emulator uses the transport's timer.** A goroutine with a `time.Timer` for each connection is simpler, but the first table
  of this file shows its cost. It was not measured again.

world40 with 256 ranges, on a machine with a load average of 70 to 150 on 32 cores. Both builds ran at once, so that they had the same interference:

| | Before | After |
|---|---|---|
| Idle, cores of all 40 nodes | 1.89, 1.85, 2.03 | 1.96, 1.94, 2.04 |
| 100 writes/s, cores | 5.12, 4.23 | 4.88, 4.25 |
| Write p50, ms | 496, 520 | 479, 532 |
| Write p99, ms | 664, 696 | 582, 713 |
| Start until ready, s | 3.1, 3.7 | 2.9, 3.1 |

Alternating runs at 600 writes/s measured only the machine's load: the old build's write p50 went from 541 ms to a collapse.
The fault suite's recovery times of 8 to 9 s, against 1 s in a separate run of the old build, looked like a regression. Run at once, both
builds took 9 to 10 s: that figure counts delayed idle reads, which CPU starvation causes.
