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
2 Mbit/s link with a shallow queue ran at under half its rate. With those fixed the transfer still missed its limit, because an
acknowledgement listed only 32 ranges, which bounded repair to 32 gaps for each round trip. It now lists 256.
