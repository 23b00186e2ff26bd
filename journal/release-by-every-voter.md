# Who evaluates the release rule

**Problem.** If only the leader releases, a write travels to the leader, to the farthest holder, back to the leader, and
to the origin. Any voter nearer to that path could release sooner, at the price of acknowledgements to five voters.

Both were built. Commit `2113247` lets only the leader release; the commit after it removes that. It still sends the
acknowledgements to every voter, so it shows the latency of that design and not its saving in traffic. world40, 200
uniform writes/s, two alternating runs on a busy machine:

| Release by | Unscheduled write p50 | Scheduled write p50 / p99 | Voter CPU |
|---|---|---|---|
| The leader | 467, 471 ms | 582, 647 / 672, 762 ms | 0.42-0.52 core |
| **Every voter** | 365, 369 ms | 451, 475 / 541, 565 ms | 0.40-0.55 core |

The calculation had predicted 450 and 572 ms against 343 and 441 ms; batching adds about 20 ms to each.

**Choice.** Every voter. It gains 100 ms or more, and a holder that is cut off from the leader alone delays nobody. All
that a non-voter sends, acknowledgements included, is 62 kB/s at 600 writes/s: 5% of what it receives.

## Under a fault

`faultsuite --topology world40 --keys 15000 --non-voter-dir /dev/shm --scenarios n-crash,v-crash --seed N` for the seeds 1, 2 and 3,
alternating, at commit `3dcb090` on one 32-core machine. Figures are in ms, at the untouched sites. The check p99 is the worst site's over
an episode of only 6 or 12 s, so it varies widely with the stall's share of it. The default's second run had 5% steal.

| | Non-voter crash: slowest write | Check p99 | Voter crash: slowest write | Check p99 |
|---|---|---|---|---|
| The leader (the line of `2113247`, ported) | 977, 964, 1,040 | 55, 32, 146 | 1,356, 1,291, 1,569 | 18, 20, 167 |
| **Every voter** | 897, 804, 880 | 5.0, 169, 207 | 1,259, 1,306, 1,517 | 7.0, 32, 74 |

Every voter is 80 to 160 ms faster when a non-voter crashes. When a voter crashes the two are within 100 ms. Neither has the
better read tail.
