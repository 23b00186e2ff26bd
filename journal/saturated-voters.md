# Leases while most voters are saturated

**Problem.** When every voter was short of CPU, reads failed at every site. `TestReadsSucceedBesideSaturatedVoters` charges 5 ms for each call into a voter's engine.
Its queues grew to 8 s in 12 s, 60% of the answered reads failed, and no write succeeded. There were two causes.

- A Raft message that had waited a second passed the lease messages. A backlog of writes thus delayed every grant.
- Lease messages alone exceeded the capacity. Their rate was fixed, so shedding writes could not end the overload.

**Decision.** Lease calls pass any backlog, and leave a third of the time to calls that have waited a second. Every node also separates its messages by the time for which its lease requests
wait at most voters, up to 200 ms. That time is the round trip less its minimum and the voter's hold time, which the clock exchange already has, so no format changed.

A thread for grants was not built. It would share the quota or the CPUs that are short, would lower no message rate, and would need a lock around R1 and R3.

## Steps

Each row adds to the previous ones. The load is that of the test, with further reads of unwritten keys.

| Change | Seeds | Failed reads of 4,800 | Elections | `UNCERTAIN` of 2,400 writes |
|---|---|---|---|---|
| None | 1 | 1,811 | 0 | 1,639 |
| The order of calls, and an interval that follows the delay both ways | 1 | 30 | 95 | 368 |
| The interval decays slowly while the voters are saturated. It had oscillated | 8 | 0 | 21 to 101 | 13 to 73 |
| Longer timeouts; no slow disk is diagnosed from the engine's queue; no optional transfers | 8 | 0 to 4 | 0 to 129 | 0 to 96 |
| Late replies isolate no voter. Each had handed its ranges to the others | 12 | 0 to 19 | 0 to 12 | 0 |

A read that was forwarded to a voter just before its congestion was reported also returns to its origin now.

Three parts of those variants were then narrowed, because other scenarios failed. The figures of this page precede that.

| Variant | Result | Now |
|---|---|---|
| Pacing by any delay, and a sync timeout that includes the engine's queue | Urgent p50 at three times the capacity was 559 ms instead of 552 | Both apply only above 50 ms |
| Other calls get their third at once | A hot slot failed 411 other writes, and a write beside one starved voter took 2.5 s | After a second |

**Failed.** A lowest admission rate of 25 instead of 500 in a lasting congestion. At 40 sites with 60% of the CPU it halved the successful writes (3,600 against 6,600 to 6,900),
because the cost there is per message, and the congestion outlasts any cut.

**Cost.** Grants keep their duration, since a change costs an entry in every range. With 40% of the CPU at 40 sites, leases therefore lapse at times. No read failed in four seeds, but some took 2.2 s,
and 17 to 142 of 7,200 writes ended `UNCERTAIN` (before: 3.7 s and 1,457, one seed).

## Large writes

| Symptom | Cause | Change | Simulated result |
|---|---|---|---|
| A bulk load of 64 KiB values on slow CPUs failed other writes in 3 of 12 seeds | An origin charged a write at most 0.6 s of its rate. Forty pairs of origin and leader thus sent the whole capacity at any limit | The cap is that of the lowest ordinary rate | Their p50 fell from 1.9-2.4 s to 0.9-1.4 s; 3 of 8 seeds failed |
| The same | The first second alone queued several seconds of work | A leader with a standing queue refuses large writes | 0.65-0.8 s; 0 of 12. Bulk writes in 8 s fell from 370 to 240 |
| Beside single writes of 1 MB, 71 to 78% of small ones were refused | Both used the memory and windows of single writes | A large write counts as pipelined | 9 to 16% |
| The same | Each small write took a large predecessor along | Not while large writes are ahead of their share | 0 to 3% |

## The margin of the lead

Any first congestion started the margin, and it lasted as long as the congestion. Slow links at half of the sites thus added 300 ms to all writes indefinitely.
It now needs a rise of the load, and ends at most 6 s after it. With 2 s, a doubled load on full links delayed reads by up to 106 ms.

**Failed.** A bulk load overshoots one site's slow link, and delays reads there by 400 ms. Extending the margin for that link, with the slow growth of the ordinary rate, gave 103 to 448 ms in four seeds.
It also added 280 ms to every site's writes for 3 s, so it was removed.

## Real processes

Eight nodes with the round trips of `world8` shared four CPUs, under 1,500 checks and 600 writes a second. A cgroup quota then left each voter a share of the CPU time that it had used, for 16 s.
The build includes the [pacing by the backlog](bugs/overload-tests-depend-on-seed.md). No run had a failed check at a non-voter, an `UNCERTAIN` write or an election.

| Share | Check p99, ms | Of a key with 100 writes a second | Refused writes | Write p50, ms |
|---|---|---|---|---|
| All | 8.7 | 6.2 | 0 | 527 |
| 60% | 20.4 and 5.0 | 124 and 29 | 0.8% and 0 | 748 and 644 |
| 40% | 8.7 | 61 | 1.8% | 960 |
