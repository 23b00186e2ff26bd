# The peak

At 5fa2a26, 150 machines failed 8.6% of the checks and 10% of the writes at 3 million reads and 60,000 writes a second, though
every machine was over 20% idle. Sites fell behind and stayed behind.

All runs below used virtual machines, TLS, chrony and emulated world40 delays. Each is a single run on fresh machines, whose steal
differs, and most include several changes. None had a wrong answer. "Half" is 55 machines with half the load.

| Run | Layout | What was new | Result |
|---|---|---|---|
| 1 | 45 machines, a third of the load | Waiting reads in heaps; leases before client work; windows that follow the path; one admission controller | No failed check, but 40% of writes refused: brief queues cut the rate. Moving a feed source made a site lag 0.5 to 0.9 s |
| 2 | The same | Only standing queues count; sources move gradually | 20,000 writes/s, 762 failed in the ramp. Median site p99 5.0 ms; four sites 98 to 1,032 ms, because the backlog drained at 1.7 times the rate and filled the voters' uplinks |
| 3 | 110 machines | Growth follows the busiest node's utilization | 31% of writes and 1.9% of checks failed. The rate grew too slowly, and backpressure on shallow pipelines caused client timeouts |
| 4 | Half | Mean utilization; backpressure only on deep pipelines | Writes were admitted, but the feed lagged up to 9 s and 0.4% of checks failed. One pair of these machines carries only about 25 MB/s under load |
| 5 | Half | Several feed sources, by rate | No failed check; 861 writes failed in the ramp |
| 6 | Half | Postponement; a backup source on a timer | No failed write. The timer caused duplicates and a lag of 600 ms |
| 7 | 110 machines | The backup source without that timer | A voter with 16% steal made Asian sites lag up to 3 s; about 2,500 writes failed in the ramp |
| 8 | Half | Holders avoid a slow source | No failure without a fault. Median site p99 4.6 ms |
| 9 | 110 machines | Blocked replies pause a connection | No failed check without a fault; median site 4.0 ms. 135,000 writes failed in the first 17 s: a voter stalled during the ramp, the rate fell from 2,187 to 843, and then grew by 3% a second |
| 11 | 110 machines | c3c38b2: the rate returns to the first decrease; slow growth above a steady load | Worse: 105,000 writes failed over 41 s. Paths in slow start caused one congested round, and so 20 s of slow growth |
| 13 | 110 machines | 53275ac: slow growth needs two congested rounds | No failure without a fault. Median site 3.7 ms, worst 7.0 |

Run 13 had a write p50 of 532 ms, and is the only run of that controller; [admission.md](admission.md) has the next one. Runs 9 and 11 show that the step from idle to the peak is its weak point.

## Twice the writes

Runs 10, 12 and 14 followed runs 9, 11 and 13 on the same machines, with 20 s of twice the writes.

| | Run 10 | Run 12 | Run 14 |
|---|---|---|---|
| Failed checks | 16,464 | 12 | 0 |
| Check p99 in the overload, all sites, ms | 655 | 1,180 | 9.2 |
| Median site's p99 in the worst second of the first overshoot, ms | 59 | 1,442 | 41 |
| Excess writes with an unknown result | 478,220 | 926 | 29 |
| Seconds until writes were normal | 14 | 10 | Over 14 |

In run 10, slow replies made steady senders' pipelines deep enough to count as bulk loads. The server resubmitted their writes, the
clients timed out, and sent their checks to the site's other node. A bulk load now needs a burst. Why a few thousand forwarded checks
a second then took seconds is not known.

Slow growth above a steady load was meant to shrink the overshoot. It did not: run 12 reached the same rate later and stayed above the
capacity for longer. 53275ac removes it.

What remained: the network is the limit, and its only signal is a holder's lag, which reads of those keys notice too. Also, all leaders
grow by the same factor, so their rates do not converge. In run 14 one ended at 586 writes/s against a median of 2,250.
With one machine a site and 10,000 writes/s offered, ten American sites
kept reporting a queue in their feed, and two of the five leaders fell to 696 and 1,028 writes/s while the others kept over 2,100.

## A node that was paused

A non-voter with one CPU, about 62% busy, paused for 2 s under load. Three runs each, on separate machines.

| | Seconds until normal | Failed checks in the worst second | Peak MiB |
|---|---|---|---|
| 5fa2a26, one run | 25 | Some | |
| Heaps, batched loads and priority for leases | 9, 5, 8 | 39%, 0, 67% | 658-989 |
| A connection also yields after each batch of replies | 14, 7, 6 | 0 | 611-888 |
| Replies behind a waiting read also pause the connection | 4, 3, 4 | 0 | 391-417 |

The two runs with failures were 66% and 73% busy. In the profile, 250 connections each ran for a whole time slice, and the lease lapsed
again. The 14 is a late second with 3% slow checks; that backlog was gone after 5 s.

## The default range count

Three voters with two CPUs each and 1,500 writes in flight, in writes a second:

| Ranges | 64 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|
| First round | 10,968 | 10,946 | 12,689 | 12,031 |
| Second round | 19,236 | 15,448 | 15,605 | 12,599 |

The machine was shared, and only the second round shows an order. The count cannot change later, so the default is 512, which allows 32 nodes a site.

## Wrong guesses

- Stalls of the engine looked like garbage collection. They were page faults on memory that the guest touched for the first time.
- The page cache seemed enough for a million keys. These hosts evict it, so the store has [its own cache](storage-at-peak.md).
