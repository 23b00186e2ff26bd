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
