# The proxy on event loops

**Problem.** A check cost the proxy 94 to 99 µs at 25,000 a second, against an aim of 45. It woke two goroutines, usually on other threads, and each made a last read that failed with `EAGAIN`.

**Design.** Client sockets and read links share one `eventloop.Poller`. A session leaves its loop before any wait or large input, and a link before a large transfer or a contended session. Links for writes keep their goroutines.
A short read proves that a socket is empty, unless epoll has reported a FIN, an error or urgent data. The Go client stays in the runtime's poller: it must wake its caller anyway, and a library should not keep a processor.

## Measurements

Three alternating runs of 3 s with `scripts/edgeload`, on a shared machine with a load average of 30 or more. **The generator shared its CPUs, so no gain or loss in p99 is shown.**

| Checks a second; the proxy's CPUs | Goroutines: µs; p99 in ms | Loops |
|---|---|---|
| 8,000; two | 102, 106, 78; 18.4, 5.7, 5.9 | 75, 74, 77; 5.0, 8.0, 6.5 |
| 5,000 with one copy stopped 16% of the time; one | 98, 99, 100; 2.5, 2.9, 3.6 | 91, 99, 96; 1.2, 4.0, 2.9 |
| The same; two. Here the nodes shared their CPUs instead | 138, 141, 131; 2.3, 4.4, 20.5 | 113, 120, 128; 6.0, 4.6, 9.9 |

Both versions were saturated at 25,000 with those shared nodes, at 84 µs (one run).

**The roofline.** On one saturated CPU a check takes 50 to 54 µs. In a profile, its two `sendto` take 42%, its two `recvfrom` 8%, epoll 6%, decryption 5%, the scheduler 5%, and allocation and collection 4%.
System calls and decryption are thus about 35 µs. About a third of that is the receivers' TCP stack and wake-ups, which loopback charges to the sender. **The aim of 45 µs is missed.** My guess that the scheduler was most of the excess was wrong.

**Tried: several sessions' reads in one `sendto`.** A prototype held reads while further sockets were ready, and put up to eight on a link. On a saturated, shared CPU it took 56 and 61 µs against 72 and 66, and a third run timed out. At 12,500 it took 63 to 71 against 69 to 73.
It was dropped, because a read that waits for a write delays the others on its link. A node would have to refuse such reads, or answer out of order.

## The Go client's tail

At 5,000 checks a second with the stopped copy, the client had one CPU of its own.

| CPUs of the four nodes | Check p99 in ms |
|---|---|
| One, shared with the writer (the client had two) | 5.8, 5.4, 7.9; without any stop 4.3, 4.2, 3.0 |
| Two of their own | 2.4, 1.5, 1.5 |

So the tail follows the nodes' CPU: a hedge cannot help while both copies wait for the same one.

## The collector did set the tail

A ballast had gained nothing while goroutines hid it. With event loops, on a 32-core machine with four CPUs for the proxy and `scripts/edgeload`, the p99 in ms was:

| | Default | `GOGC=1600` | `--threads 2` |
|---|---|---|---|
| 5,000 checks a second with a stopped copy | 2.9, 2.2 | 3.0, 1.6 | 2.0, 2.0 |
| 25,000 | 11.4, 6.1 | 3.0, 2.6 | Saturated |
| 25,000 from go-redis | 4.0, 4.1 | **164**, 4.9 | |

A third round had heavy steal, and every variant was saturated at 25,000. `GOGC` would multiply the memory of a proxy that holds many replies, so the proxy has a ballast of 64 MiB instead, which adds at most that much garbage.
At 12,500 checks a second on a shared machine, it took the p99 from 3.8, 2.4 and 2.4 ms to 2.1, 2.3 and 1.6. With the stopped copy those runs showed no gain: 3.3, 2.3 and 16 against 3.5, 3.4 and 1.6.
