# Overload

**Problem.** A holder that lags does not slow a write, so nothing stopped a bulk load. It showed on the first preload of
150,000 keys on world40: two of six preloads timed out or took minutes, the nodes logged up to 3,000 liveness changes,
and reads stayed slow or failed after the load had ended.

The first limit was memory only (a leader refused above 1/32 of `memory_limit` in flight). At 2 GiB that allows about
80,000 writes a second per leader, far beyond any CPU.

## What was tried, in order

| Step | Change | Result |
|---|---|---|
| 1 | Each leader paces proposals, and adapts the rate to congestion that nodes report | world8 at 25 times its write rate: no liveness change, normal again after 1 s. But 112 writes ended unknown, because the rate fell while they were queued |
| 2 | Refuse a queued write after one second | Removes that cause |
| 3 | (no change) | **Still collapsed** on world40 with starved CPUs (38,534 liveness changes), and on 40 machines with 4,096 writes in flight per node: up to 299,000 elections per voter, and 1 of 72,136 writes succeeded |
| 4 | A peer's change reroutes only the ranges that depend on it; the silence timeout grows after a false alarm; grant durations change only after 4 s | 40 machines: no election storm |
| 5 | Each origin keeps to a window that the leader assigns; the excess waits or is refused at the origin | Four times the capacity: no collapse over TCP, but a check p99 of 2.9 s |
| 6 | Never slow a modest demand; batch for longer under CPU pressure | On two-core voters, permanent CPU pressure had held the rate at its floor and refused 11% of ordinary writes |
| 7 | Reads that can wait are not forwarded to a congested voter; growth slows as the voters' CPUs fill; the resting rate falls from 2,000 to 600 | Check p99 5.6 and 18 ms in two runs, 2.4 s in a third |
| 8 | The exemption of step 6 also needs a total rate below 2,800 a second | On a slower machine, from a collapse (a third of checks failed) to a p99 of 6.1 ms with none failed |
| 9 | A write that is alone on its connection passes pipelined ones at the origin | Not enough: a flood of 12,000 a second still got 2,489 of 6,600 ordinary writes refused, by the leaders. Forty minimum windows are more than a second of a leader's rate |
| 10 | It passes them at the leader too, for up to 80% of the rate | In the simulator no ordinary write fails while 10,727 of the flood do. docs/benchmarks.md has the real figures |
| 11 | The congestion of a voter that is recovering does not count | One that caught up after a hung disk had made a leader refuse 58 ordinary writes |
| 12 | A brief congestion does not cut the rate below 1.4 times the load of the last seconds without a queue | On 200 machines a leader with a hot card takes about 1,000 writes a second, and each hiccup of a voter had halved its rate for many seconds |
| 13 | That floor decays only while most voters are congested | world8 at 3,300 writes a second, with one voter sharing a CPU with three busy loops: 7,289 of 82,908 writes were refused before, at every site, and none after; write p50 fell from 1,065 to 524 ms (one run each). A non-voter beside five such loops affected no other site |

## Wrong guesses

- **"Few writes in progress mean a modest demand."** At half a second each, 2,400 in progress are 4,800 a second for
  each of five leaders. The status series showed the rate growing from 800 to 4,761 while every voter reported congestion.
- **"Admission control is enough."** The collapse was metastable, and its fuel was not the writes. Each false liveness
  change relinked all 4,096 ranges at every node (10 ms or more), started elections in 820 ranges, and made every origin
  resend its writes to five voters. Inflated round trips also changed the grant durations, at one entry per range each.
  All of that caused more false liveness changes. Any work that is triggered by slowness must be bounded by something
  other than the number of ranges.
- **"The leader is the place to refuse."** A refused write has already crossed the world with its value. Forty origins
  with 4,096 writes each, retrying every 300 ms, offer a gigabyte a second to five voters.
- **"Grow quickly again five seconds after congestion."** In the model test the rate overshot the capacity by 50%.
  Growing slowly between half and 1.25 times the last congested rate keeps the peak under 20% above it.

## The signal

A node is short of CPU when, in two windows of 100 ms in a row, the process used over 70% of its CPUs, the engine was
busy over 87% of the time, or a quarter of its timers fired over 4 ms late. The last one detects other processes, which
the first two cannot. Disk and network congestion show as unstored bytes, a slow fsync, or a feed backlog.

## Not solved

- A flood from thousands of connections, one write on each, is not told apart from ordinary writes.
- The rate is per leader, and one hot range at 4,000 a second looks like a flood. With two cores per voter it ramps up for
  10 s, with 206 refusals, and then runs without a queue. A higher resting rate would repeat step 7.
