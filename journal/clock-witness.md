# A second witness for the wall clock

Scheduled visibility and expiry trusted each node's clock source. Peers contradicted a clock only beyond a one-way delay, up to 110 ms.
On 40 machines with chrony, a time server that was 35 ms wrong at four sites made 50 of 400 freeze probes stale. A contradicted voter also
stopped reporting its time, so two voters that were an hour fast and started first silenced the others one by one, and 200 of 200 keys
expired 29 minutes early. [docs/protocol.md](../docs/protocol.md#wall-time) has the design that replaced it.

## Options

Only the chosen design was built. The others were rejected by argument.

| Option | Reason |
|---|---|
| The causal witness alone | It needs no symmetry, but reads would wait a round trip. It is used for expiry without a source |
| The symmetric witness alone | It is about 0.5 ms narrower, but asymmetry then makes reads stale with correct sources (mutation `clock-no-source`) |
| The smallest interval that contains source and witness | Chosen: a stale read needs both to be wrong |
| Leave rarely written keys unscheduled | Hot keys stay exposed |
| Delay the reply until elapsed time proves that every holder has switched | About 200 ms more per write, and two reads can still disagree |
| One vote per voter site, merged from its nodes | With over five voter sites a node does not talk to all, and a minority of all sites can be a majority of one range. The voters of one range are one node per site already |
| Stop the process after a suspend | It would end a dev cluster whenever a laptop sleeps |

## Width

`2 * clock_bound_ms` of every node, six times, in ms, with a stated bound of 1 ms; the source alone gives 2.0. The dev cluster's clocks are
up to 0.8 ms wrong on purpose, which accounts for about 0.4 ms of the median. The load is 30,000 reads and 600 writes a second. Each row is one
run on a shared 32-core machine whose load differed between runs, so the comparison of the two rates is weak, and read latency was not measurable.

| Cluster | Aging of samples | Median | p90 | Maximum |
|---|---|---|---|---|
| world8, idle | 1,000 ppm | 2.82 | 3.36 | 3.53 |
| world8, idle | 200 ppm | 2.56 | 2.96 | 3.17 |
| world8, loaded | 200 ppm | 2.52 | 2.91 | 3.06 |
| world40, idle | 1,000 ppm | 3.28 | 4.71 | 6.73 |
| world40, idle | 200 ppm | 2.54 | 2.83 | 2.99 |
| world40, loaded | 200 ppm | 2.68 | 2.98 | 3.20 |
| world40, loaded, at a load average of 159 | 1,000 ppm | 22.4 | 38.1 | 77.2, or unbounded |

At 1,000 ppm, the tolerance of leases, a sample is 0.1 ms wider after each renewal, so only the last few count. The symmetric estimate matters only
when the source is wrong too, so it assumes 200 ppm. The causal one keeps 1,000. Combining the intervals costs a local read 11 ns (`BenchmarkGetTimes`);
it was 40 ns while it copied the reading and the estimate.

## Latency

`scripts/measure.sh '--topology world40 --ranges 4096' '--size stripe --keys 15000 --warm-up 7s --duration 60s' '--scale 0.25'` on otherwise idle
32-core virtual machines. The rows of one machine alternate. Asymmetric runs add `--asymmetry-seed` 1, 2 and 3. Checks are those of the worst site, in ms.
`35cd99b` has no witness, and lacks other changes too, so the witness's own cost is not isolated. No run had a violation or a failed request.

| Machine | Version | Check p99 | p99.9 | Lateness p99 | Write p50 | Write p99 | Start-up, s |
|---|---|---|---|---|---|---|---|
| A, steal in the first runs | `35cd99b` | 3.94, 1.57, 1.41 | 10.1, 2.7, 2.5 | 1.65, 0.52, 0.47 | 479, 479, 463 | 565, 565, 549 | 4.6, 4.2, 3.9 |
| A | `42fd7e6` | 2.46, 1.89, 1.94 | 5.0, 3.6, 3.4 | 0.78, 0.51, 0.50 | 492, 471, 471 | 590, 557, 557 | 8.8, 7.9, 5.4 |
| B | `08182d3`, asymmetric | 2.53, 2.37, 2.24 | 4.1, 4.1, 3.5 | 0.60, 0.55, 0.50 | 483, 496, 467 | 565, 614, 557 | 12.5, 4.8, 6.1 |
| C, noisy | Final | 3.01, 2.85, 2.37 | 6.1, 7.6, 3.6 | 1.02, 0.93, 0.70 | 471, 487, 483 | 557, 590, 590 | 15.2, 10.7, 9.2 |
| C | Final, asymmetric | 2.94, 3.17, 2.85 | 5.2, 5.0, 4.7 | 0.87, 0.79, 0.87 | 471, 471, 471 | 557, 573, 565 | 10.8, 13.0, 10.7 |
| D, runs of 30 s | `35cd99b` | 1.87, 1.57, 1.58 | 4.2, 2.5, 3.1 | 0.62, 0.52, 0.52 | 479, 467, 471 | 573, 549, 557 | 5.1, 3.9, 4.2 |
| D | Final (`3f2747d`) | 2.24, 2.00, 2.21 | 3.8, 3.5, 3.6 | 0.57, 0.50, 0.54 | 467, 492, 467 | 549, 598, 549 | 9.3, 7.3, 13.7 |
| E, 9% steal in the first run | `35cd99b` | 5.18, 1.57, 1.55, 1.38, 1.50 | 13.6, 3.1, 2.7, 2.5, 2.9 | 2.34, 0.55, 0.49, 0.44, 0.49 | 500, 475, 471, 479, 467 | 590, 565, 565, 565, 557 | Median 4.2 |
| E, 2 to 3% in the first and last | `9646325` | 2.85, 2.08, 2.08, 1.95, 7.30 | 5.0, 3.6, 3.5, 3.5, 25.1 | 0.89, 0.55, 0.51, 0.48, 2.82 | 492, 483, 467, 467, 471 | 606, 582, 557, 557, 565 | Median 9.5 |

On D a non-voter went from 0.095-0.107 to 0.106-0.112 core, a voter from 0.36-0.40 to 0.38-0.40, and the bytes received per write from 1.17 to 1.21 times 40 x 2,048.

- **The write median** varies by 30 ms between equal runs, in both versions. In one slow run a leader's lead stayed at 398 ms from the end of the preload on.
  The final version therefore keeps paced writes and longer flush intervals out of the lead's one-minute memory. That removes 76 ms in
  `TestLeadRecoversAfterBulkLoad`, but three of nine real runs are still above 475 ms, against three of six, so a gain there is not shown.
- **Its cause** is the lead of the most distant leader (r = 0.93 over the ten runs on E): 370 ms gives 467, and 396 to 408 ms give 483 to 500. That lead is already
  raised when the measurement starts, and in four runs fell after 60 to 62 s, which fits its one-minute memory. Two runs do not fit that.
- **Less batching** was not kept. With asymmetry seed 2 and one run of 20 s each, flush intervals of 10, 7 and 5 ms gave 467, 471 and 496 ms, and the last two
  with `acknowledgementShare` 0.65 gave 475 and 459. That is within the variation, and costs a voter 7 to 11% more CPU.
- **Start-up** takes twice as long. In slow starts the leases are lost again and every roster is rewritten, probably because the grant durations were
  chosen while the voters were saturated. On a busy machine, `checkCopies` and `checkMissingCopy`, which scan a range's subscribers, took a quarter of a starting voter's CPU.

## Wrong guesses

- **That the stamp of a lease request could serve.** It is in whole milliseconds. The exchange has its own, in nanoseconds.
- **That the engine's cached time could serve.** A voter's exchange with itself happens within one call, so it ended before it began and was
  discarded. With two wrong voters, the three right ones then had no bound. The simulator missed it because its calls take no time; a test on real processes has it now.
- **That a fixed 100 ms separates wrong from right.** Two correct sources with bounds of 100 ms can be 200 ms apart. Three of 1,000 seeds never became
  idle, probably because health changed at every tick. The limit now grows with the source's bound, and lost health lasts a lease period.
- **That `maxerror` of 0 identifies systemd-timesyncd.** The kernel adds 500 µs to it every second. `esterror` stays 0. This is tested with constructed values only.

## Simulation

A third of the seeds without arbitrary clock steps have wrong sources: steps of 0.1 ms to nine years, or slews of up to 10%, from the start or later.
Half of all seeds have unstated asymmetry, and a quarter stated asymmetry. Besides the checks of reads and histories, each probe requires that the
expiry interval contains the true time. A key must be gone once every holder's `earliest` has passed its deadline, with or without sources.

In seeds with wrong sources the documented assumptions hold, with almost no margin: the correct sources' bounds exceed their errors by half of the
asymmetry plus the jitter, oscillators are 200 ppm off, and no change of the voters gives the wrong sites a majority. A source is right while every
message on one of its node's paths has been delayed. Clocks are no longer corrected before the check for idleness.

Each line of the engine's log and each `ReadFast` is a preemption point. The read path now reads the clock between its two loads of the view, and a
lease reply updates liveness after its grant, so scripts reach both races at no cost to production.

## Voter sets that disagree

With several nodes per site, wrong clocks can be a majority of one range's voters and not of another's. A node took whichever witness was narrower at
each tick, so its bound came and went, and leaderships moved without end (2 seeds in about 45,000). Keeping the first set would be stable too, but may keep
the wrong one. The witness now contains both, which delays expiry by the disagreement and leaves the clock unbounded.
