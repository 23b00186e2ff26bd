# Excluding a holder that cannot keep up

**Problem.** Release `b1d367f` had three unrelated remedies for a slow holder, and each had a gap.

| Holder | Remedy | Gap |
|---|---|---|
| Pauses | No grants | At most one node of a site, and an eighth of the nodes |
| Is a second behind | Omitted from the lead | It stayed ready, so its clients stayed. With a link of 70% of the write rate, 44% of its checks failed |
| Is far away | No grants above 600 ms | The holder asked for grants that fit 500 ms. With 400 ms added, it had no lease, and still raised the write p50 from 527 to 827 ms |

**Decision.** The holder measures and the voters decide. Only the holder sees its feed lag and all of its round trips, and one report makes all voters
decide alike. That matters, since a write waits for a holder as long as a majority grants to it. Only the voters see whether the other sites are slow too.
They return the decision in their reports. Both records are new kinds, which `b1d367f` skips; the voters judge such a holder by its pauses, its lag flag and its round trip.

A site within `lease_period` / 4 of every voter is never excluded for its distance, however close the others are. Otherwise one Australian site of a European cluster would never be ready.

## What failed

The simulator ran `world40` with 11 slow sites while the load tripled (`TestSlowSitesDelayNoOtherSite`). Write p50 at the other sites was 502 ms before the fault.

| Variant | Result |
|---|---|
| A lag of 200 ms counts, whatever its cause | A voter that was cut off from half of the nodes got three healthy ones excluded, while their ranges changed source. A node with spare CPU now gets a round trip more |
| A late round trip to one voter ends the grants | Two slow voters cost a healthy node its lease (`TestLeasesThroughConsecutiveFaults`, seed 2) |
| Only late round trips to most voters do | Nodes short of CPU kept their grants: p50 639. With one voter sufficing for such nodes, and their round trip frozen, 565. With no return of the grants during an exclusion, 560 |
| An engine queue of 500 ms to 1 s also does | 517 to 523. But a node that catches up after one pause lost its lease, and its reads then kept its engine saturated (`TestPausedHolderCatchesUpUnderLoad`) |
| An engine queue with a feed lag of 800 ms does (kept) | 520 to 521 with three seeds, and that test passes |
| The lead omits an excluded holder's round trip | The farthest holder is then late by definition. Its round trip from before the exclusion now counts while it has grants |
| The latest cause is reported | It alternated between `cpu` and `disk`, which would restart an alert's timer |

**Wrong guess.** Lease messages have the highest priority, so a saturated holder was expected to keep acknowledging in time. It does for one second of backlog.
Then feed messages pass them, and the acknowledgements stop abruptly. For about 6 s from such a fault, the write p50 is up to 17% higher.

**Cost.** A read at an excluded node gets a second and a round trip, instead of 3.8 s. With a simulated link of two thirds of the load and an unbounded queue,
and only keys that are being written, the failed reads of clients that stayed rose from 14% to 81%. The Go client leaves such a node. That limit was [removed](bugs/excluded-node-refuses-reads.md) later.

## Real processes

Three voters and two edge sites of two nodes ran on four CPUs of a busy machine, with 1,000 writes of 2 KiB a second. One site was slow for 12 s.
Each cell has three alternating runs. The new build also let only the voters or most sites slow ordinary writes. Write p50 was 501 ms without a fault.

| Fault | Measure | `b1d367f` | With exclusion |
|---|---|---|---|
| 400 ms farther | Write p50 elsewhere | 554, 527, 554 | 501, 527, 501 |
| A link of 1.5 times the load, which then triples | Writes refused elsewhere | 47%, 16%, 47% | 0, 0, 0 |
| | Failed checks there through the Go client, from 3 s on | 32%, 61%, 22% | 0, 0, 0 |
| | Failed checks of clients that stay | 20%, 42%, 13% | 68%, 60%, 55% |
| One CPU with 40 busy loops, and the load triples | Writes refused elsewhere | 43%, 46%, 46% | 0, **71%**, 0 |
| | Failed checks there through the Go client | 15%, 0, 0 | 0, 0.8%, 0 |
| | Failed checks of clients that stay | 1%, 0, 0 | 63%, 0, 36% |

**Busy CPUs.** In the run with 71%, one of the three faults excluded nobody. With admission by one queue, three more CPU runs excluded the site, and still refused 47%, 46% and 0.
Simulations shared the CPUs during the first two. In the third, the voters' utilization reached 56%, against 38% with the same load and no fault.
On a quiet machine, with 1,000 to 4,200 writes a second, admission by one queue refused no write in 18 runs. The earlier admission refused 4 to 22% in 5 of 18, all of them in one round of concurrent runs.

## False exclusions

| Fault on real processes | Effect | Change |
|---|---|---|
| Of three voters, one has paused recently, and another is 400 ms farther | The third measured only the distant one, and lost its grants. Reads of idle keys took up to 1.1 s | The shortest round trip includes impaired voters |
| A voter's outbound packets are lost | It excluded itself 2.5 times a second | An isolated voter ignores its own decision |
