# Scheduled visibility

**Problem.** With plain quorum leases a key is blocked for about a round trip after each write. On the purchase workload
23% of all checks waited, and p99 was 315 ms at the baseline.

world40 on one 32-core machine, 30,000 reads/s and 600 writes/s, Zipf 0.99, 15,000 keys, one run of 10 s each (commits
`4515e21` and `22d15a2`; the machine had bursts of steal):

| `visibility` | Check p99 / p99.9, all sites | Write p50 / p99 |
|---|---|---|
| `mode = "none"` | 303 / 311 ms | 365 / 455 ms |
| `mode = "recent"` | 2.9 / 64.5 ms | 471 / 565 ms |
| **`mode = "all"`** | 1.9 / 6.7 ms | 471 / 606 ms |
| `mode = "all"`, `lead_covers_expiry` | 1.5 / 3.2 ms | 1,147 / 1,245 ms |

Scheduling by itself, as the only change to the baseline (three alternating runs, 150,000 keys), took the worst site's
p99 from 315 ms to 1.9-2.4 ms and the write p50 from 365 to 459-463 ms.

**Which writes.** `recent` gained nothing at the median: in this workload most writes go to keys that were written in the
last minute, more so with few keys. It cost the p99.9, and on a multiplexed connection each waiting read delays those
behind it. The default is `all`. `unscheduled_keys` remains for keys that must not depend on the wall clock.

**How far ahead.** A lead that covers a lease's expiry makes every write 2.4 times slower, to avoid about half a second
of waiting reads, of written keys only, when a site fails. It is off by default. Turn it on if no read may ever wait and
a freeze may take 1.2 s.

## Under a fault

`faultsuite --topology world40 --keys 15000 --non-voter-dir /dev/shm --scenarios n-crash,v-crash --seed N` for the seeds 1, 2 and 3,
alternating, at commit `3dcb090` on one 32-core machine. Figures are in ms, at the untouched sites. The check p99 is the worst site's over
an episode of only 6 or 12 s, so it varies widely with the stall's share of it. The default's second run had 5% steal.

| | Non-voter crash: slowest write | Check p99 | Voter crash: slowest write | Check p99 |
|---|---|---|---|---|
| `mode = "none"` | 815, 808, 875 | 406, 449, 481 | 982, 1,066, 1,419 | 388, 403, 543 |
| `mode = "recent"` | 786, 820, 868 | 112, 215, 159 | 1,233, 1,163, 1,949 | 71, 134, 333 |
| **`mode = "all"`** | 897, 804, 880 | 5.0, 169, 207 | 1,259, 1,306, 1,517 | 7.0, 32, 74 |
| `lead_covers_expiry` | 1,222, 1,266, 1,215 | 4.0, 3.7, 4.4 | 1,718, 1,775, 2,183 | 3.2, 3.3, 4.2 |

`lead_covers_expiry` does remove the waiting reads, and misses the write limits of 1.2 and 1.5 s in every run. The suite also counted 1 to 3 failed
writes with it. In a repeat, those were at the site that the next episode crashed, a second later. Scheduling
costs 100 to 280 ms of the slowest write when a voter crashes, and next to nothing when a non-voter does.

## The lead

Each holder keeps the longest delay of each of the last 12 seconds of a leader's proposals, and reports the third
highest. One stall touches two seconds and is ignored, while lasting jitter or loss raises the lead in three.

What went wrong:

- A returning holder sampled the entries that it caught up with, and every write in the cluster took 1.2 s for ten
  seconds. It now samples only entries proposed during its current lease.
- After an overload the lead stayed at its cap for ten seconds. It is now at most 1.25 times the last four seconds' maximum.
- Each increase of the flush interval reset the lead to the worst case of a release by the leader, which on a noisy
  machine held the write p50 at 510 to 630 ms. It now adds one interval for four seconds.

**Rare delays.** On 40 virtual machines, one holder with 25% steal made 1.3 to 1.6% of all checks wait, at every site. Delays that
come less often than every 6 s never reach the estimate. Each leader therefore also remembers the second highest delay of its own
releases in 64 s, leaving out the seconds around a failure, and adds the excess to the lead, up to 200 ms. In the simulator, with pauses
of 20 to 250 ms at three non-voters of world8, three runs of 120 s each:

| Mean time between pauses | Time with waiting reads of a hot key, without and with | Write p50, without and with |
|---|---|---|
| None | 0 and 0 | 433 and 433 ms |
| 10 s | 52-58 and 2-54 ms | 433-438 and 465-496 ms |
| 3 s | 70-144 and 6-12 ms | 446-452 and 531-562 ms |
| 1 s | 76-102 and 0 ms | 498-517 and 620-629 ms |

The read tail has priority, so it stays. It is left out for 6 s after a failure, when it would add to the stall of writes.

## The grid

Without a grid, a key written 500 times a second is always within the 2 ms clock uncertainty of some visibility time.
With 32 ms, 0.7 to 1.4% of checks wait, for at most 2 ms; that is most of the p99. It adds 16 ms to the mean write. Other
steps were not measured then: 64 ms would halve the waits, and by calculation miss the 475 ms write target. The step [later became 48 ms](visibility-grid.md).
