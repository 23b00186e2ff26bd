# A coarse grid for hot keys (not adopted)

**Problem.** At 30,000 writes a second with Zipf keys, half of all checks read a card that has a write in the current step of [the grid](visibility-grid.md). So 2.6% of the checks wait for the clock, and the p99 is
about 2 ms at a clock bound of 1 ms. The goal is 1.5 ms. [A faster wake-up](event-loops.md#the-clock-waits-overhead-was-mostly-the-clock) gains only 0.1 ms.

## Options

These figures are computed, not measured. A Monte Carlo model drew the writes of 50,000 cards in 512 ranges, and gave the share *h* of checks whose card has a write in a step.
The p99 is then 2.35 ms − 0.01 × step / *h* + 0.25 ms. A key is hot if it has a write in the last few steps. Visibility follows log order, so it delays the other keys of its range too.

| Step, ms | Check p99 | Wait of a write for its step: p50, p99 |
|---|---|---|
| 48 | 1.66 | 24, 48 |
| 64 | 1.41 | 32, 63 |
| 96 | 0.93 | 48, 95 |
| 48, and 96 for keys with a write in the last step | 1.05 | 34, 94 |
| The same for the last four steps | 0.97 | 36, 94 |
| 24, and 96 for hot keys | 1.00 | 25, 94 |

The last row was not built: steps of 24 ms cost a holder a third more messages.

## What was built

Commit `89f8cce1`, which `3c33daef` removes, has the fifth row. A holder sets a flag in its reports once 2% of its reads wait for the clock, and clears it below 1%. While any holder has the flag, leaders round
the writes of hot keys up to an even step. Batches still leave at every step. A cluster whose reads rarely wait is unchanged.

`scripts/compare-edge.sh` on five CPUs of a shared machine, with 2,000 writes a second, 2,000 cards and a Zipf exponent of 1.2, and the fourth row's rule. Three alternating rounds, in ms:

| | Check p99 | Write p50 | Write p99 |
|---|---|---|---|
| 48 | 2.06, 1.84, 2.14 | 369, 369, 369 | 430, 430, 432 |
| 48 and 96 | 1.72, 1.97, 1.88 | 380, 378, 379 | 474, 470, 471 |

The cost is as the model says. The gain is 0.15 ms where the model gives 0.5 for this load, which is unexplained, and it is within the variation between rounds. In the simulator the commit removed a third of the waits.
At 4,000 and 8,000 writes a second the CPUs were too busy for a result: both versions had a p99 of 2.4 to 10 ms. It has not run at 30,000 writes a second, or through faults.

[The hot grid](hot-grid.md) later replaced this design.
