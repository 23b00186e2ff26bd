# Admission by transit delay

With twice the peak's writes, [the previous controller](peak.md#twice-the-writes) slowed the median site's check p99 to 41 ms, and refused writes
for over 14 s afterwards. Its only signal of a full network was a holder's lag, which reads notice too, and the leaders' rates did not converge.

## Design

- **An earlier signal.** A holder reports how much later than usual each leader's entries arrive.
- **A longer lead during a surge.** Any controller finds the capacity by exceeding it. Writes that queue for a second lose little by 300 ms more, and reads then do not see that queue.
- **The capacity is the mean usage during a congestion,** and the rate returns to it on a cubic curve. A leader below the mean moves towards it.
- **A short wait while shedding.** With 1.5 s at the origins, the simulator still refused a write 4 s after an overload; with 250 ms it did not.

## Runs

Single runs on fresh virtual machines with TLS and world40's delays; most include several changes. None had a wrong answer.
"40" is one machine a site. With 64 ranges and 7,500 writes/s, its voters have the load of the peak.

| Run | Machines; writes/s | What was new | Result |
|---|---|---|---|
| 1 | 40; 7,500 | The delay as the minimum of 100 ms against that of 8 s | 38% of writes refused without an overload. Batching alone spread the signal over 80 ms. Also, writes that passed the queue waited behind their range's queued ones, and left in bursts: a voter sent 70 and 136 MB/s in alternate seconds |
| 2 | The same | Means over batches; one queue for each priority, charged when a write leaves | No refusal without an overload. With twice the writes, the median site's p99 stayed at 3.3 ms or less, and no write failed afterwards |
| 3 | 40; 10,000 | | One holder's stall cut the rate below the demand: 1,558 refused. The steady usage now rises faster |
| 4 | 45; 6,000 | Entries fed before their commit | A leader stayed at the lowest rate for the whole run. Entries behind an unscheduled one waited for its commit, which looked like a queue |
| 5 | The same | Those entries give no sample; the rate follows adopted ranges | No write failed at an untouched site in five faults |
| 6 | 40; 10,000, 512 ranges | | 7% refused in the first minute. An engine was 55% busy, but 90% whenever its heap grew: these hosts provide memory on first touch |
| 7 | The same | The heap is populated outside the engine; faster growth from idle | 1.5% refused; an engine was 60 to 70% busy in most growth. In the overload the cluster collapsed for seconds: a rule against a permanent floor raised the floor by 8% a second through real congestion. One holder then stayed 8 s behind on a path whose bandwidth estimate had collapsed |
| 8 | The same, two shards | That floor rises by 10% in 30 rounds; a holder leaves a path that is too slow | None refused in the first minute. With twice the writes, p99 over all sites was 4.6 ms |
| 9 | 110; 60,000 | 4b2b07f | [The published run](superseded-figures.md#the-peak) |

In the simulator, a start of the longer lead after a quarter of a round instead of two rounds, with a floor of 1.1 instead of 1.15, cut the slowest read behind a full link from 104 to 9 ms.
Ignoring arrivals before an entry's deadline, a wrong guess at run 4, raised it to 859 ms.

## What run 9 missed

- One leader stayed at its floor of 1,291 writes/s for ten seconds after the start, just below its demand, while a holder of its group had 17% steal. A leader that queues alone now
  keeps the mean usage of its group. That change has only a unit test.
- Two sites had a p99 of 25 ms without a fault, each on a machine with 16% steal and no second copy.
- In the overload the median leader's floor rose to 2,250 writes/s, against a usual load of 1,500, so the rate no longer fell for three slow machines. The likely cause is that a usage counts
  as steady after about a second without a queue. A slower rise caused the refusals of run 3. Remembering the load of the last minute as well would be the next design to try.

Populating the whole way to the heap's goal coincided with checks of up to 81 ms in run 9, probably because the next collection then began at the goal. It now covers half of the way; its gain was not measured again.

The unit test of growth after one congested round is looser than its predecessor: 1.1 times after 5 s, instead of 1.3 times after 2 s. That is the cubic curve's price.

With the grid of 48 ms, the simulated overload of one holder's link delayed a read by 111 ms, with or without the floor at the mean usage. During a surge one node now counts
after 50 ms instead of 250, and six seeds gave at most 15 ms. No run at the peak has that change.
