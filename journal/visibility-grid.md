# The visibility grid and the check p99

Without a fault, the worst site's check p99 was above its goal of 2 ms. A read waits if its key has a write whose `visible_at` lies within the node's clock interval.
That interval is about 3 ms at the worst sites, and a ninth of all checks read a card with a write at every step of the grid. With steps of 32 ms, 1.5 to 1.9% of
those sites' checks waited, so the p99 was such a wait.

## Runs

world40 at 30,000 reads and 600 writes a second, on otherwise idle 32-core virtual machines. The two rows of each machine ran alternately, for 30 s, or 60 s in the last row. Figures are in ms.

| Machine | Version | Check p99, worst site | Median site | Hot card p99 | Write p50 | Generator lateness p99 | Steal, s |
|---|---|---|---|---|---|---|---|
| A | 32 ms | 2.85, 2.46, 2.53 | 2.50, 2.00, 1.98 | 4.2, 3.8, 3.7 | 524, 520, 524 | 1.02, 0.79, 0.75 | 8.5, 0.5, 0.5 |
| A | 48 ms, earlier acknowledgements | 2.02, 2.11, 2.00 | 1.70, 1.74, 1.70 | 3.5, 3.7, 3.6 | 524, 524, 524 | 0.72, 0.74, 0.69 | 5.6, 0.5, 0.5 |
| B | The same | 2.08, 1.82, 2.34 | 1.71, 1.52, 2.03 | 3.8, 3.5, 3.9 | 524, 524, 524 | 0.69, 0.62, 0.86 | 0.5, 0.5, 4.9 |
| B | Also a punctual end of the wait | 1.74, 1.78, 2.94 | 1.55, 1.47, 2.59 | 3.3, 3.4, 3.7 | 524, 524, 524 | 0.66, 0.61, 1.18 | 1.3, 22, 54 |

The last row's steal includes a further minute with faults. In that version a waiting read polls the clock for its last 0.2 ms, and its delay no longer counts from the start of a
goroutine. That gain is about as large as the variation between runs. Write p99 was 614 ms, and a write sent 1.18 copies to each site. The longer batches cut the cluster's CPU time by 6%.

## The cost to writes

`TestSteadyState` on world40:

| Change | Write p50 | Messages a second at a holder |
|---|---|---|
| 32 ms | 510.2 | 650 |
| The leader's clock bound counts once in the lead. All rows below have this | 508.9 | 653 |
| 24 ms | 504.2 | 754 |
| 48 ms | 516.9 | 564 |
| 48 ms, and late acknowledgements skip the flush interval | 514.3 | 577 |
| **The same, and their deadline at 0.83 of the round trip instead of 0.88** | 511.0 | 627 |
| The same, and releases skip the flush interval too | 506.1 | 811 |

The clock witness is unchanged. Narrowing the interval to the source's 2 ms would remove its protection.

## Idle cost

In three alternating runs of `scripts/measure.sh '--topology world40' ''`, a non-voter used 2.06, 2.02 and 2.00% of a core at 5c2bd14, after 2.27, 2.34 and 2.24% at 21712ce.
A voter used 10.5 to 11.1%, after 12.0 to 12.6%. Those commits differ in much else.
