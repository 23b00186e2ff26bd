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
that a non-voter sends, acknowledgements included, is 62 kB/s at 600 writes/s: 5% of what it receives. The two designs
were not compared under faults.
