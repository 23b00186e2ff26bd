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
