# Emulated packets in flight

With postponement (R9), a voter's partition delayed checks at other sites by under 100 ms, but its crash or pause by up to 633 ms.
The simulator showed no such difference.

The emulation held each packet in its sender for the one-way delay. A crash or pause therefore removed the last 150 ms of traffic to far
sites, and almost none to near ones. The simulator reproduces the effect when it drops the messages in flight of a crashed or paused sender:
the slowest read of `TestReadsThroughOneFault` for a voter goes from a median of 35 ms and a maximum of 66 ms to 193 and 387 ms.

The receiver of a datagram now applies the topology's delay. [disagreeing-voters.md](disagreeing-voters.md) treats the faults that do lose
packets in flight, such as a crash with a long send queue.

The slowest check at any other site in ms, on world40 with 30,000 reads and 600 writes a second, from the start of a 4 s fault until the next fault.
The first two columns ran at once on a shared machine with a load average of up to 129, where the generator was up to 228 ms late.
The third ran later, with the generator at most 22 ms late.

| Fault | At the sender | At the receiver | At the receiver, less load |
|---|---|---|---|
| Crash of london | 517 | 105 | 76 |
| Crash of singapore | 633 | 85 | 79 |
| Pause of ashburn | 413 | 179 | 104 |
| Pause of london | 400 | 190 | 77 |
| Partition of london | 115 | 164 | 88 |
| Crash of ashburn | 337 | 162 | 117 |

The last row's maximum is at london, 8 s after its partition ended and just before the crash.
`BenchmarkThroughput` with datagrams and a round trip of 130 ms gave 262 MB/s before and 271 MB/s after, in one run each.
