# Admission on machines with steal

**Problem.** A run of the peak on 14 virtual machines (world4, 60,000 writes a second) failed 33% of the writes for 25 s, without a fault. The hosts withheld 3 to 48% of the CPU time.
In one group of voters the leaders' limits fell to 500 to 1,900 of a demand of 5,000, at utilizations of 0.35 to 0.6. Half of the failures were at one site whose generators were 1.2 s late.

## Causes

| Cause | Evidence |
|---|---|
| Timers that are 2 ms late on average count as a queue for the CPUs. Steal alone causes that, and fewer writes do not end it | 58 of 61 logged congestions named the CPU. Most had an engine delay below 10 ms |
| A stall inside the engine counts as its utilization | A follower reported 0.84 at a quarter of its load |
| One voter's late entries count for both ends of their path, which is a majority of three. Growth is then 0.2% a round | By reading |
| After a step from idle there is no steady usage, so the floor of the limit is the minimum rate | By reading |

## Decision

A node reads its machine's steal once a second. From 1% on it reports that, its longest recent stall, and whether its engine has a queue that the stalls do not explain.
[policy.md](../docs/policy.md#stolen-cpu-time) has the rules. A machine without steal sends nothing new and behaves as before: there, late timers mean that the CPUs are full, and fewer writes do shorten reads.

The first idea was to undo every decrease at a mostly idle engine. It was not built, because the utilization under steal was no evidence either way, and several nodes on one busy machine each look mostly idle too.

## Steps

`TestStolenCPUTimeLimitsOnlyExcessWrites` stalls nodes for 2 to 150 ms at a time, and steps from idle to 3,600 writes a second for 15 s. Each row adds to the previous one.
Cells are the failed writes of about 51,000, over six seeds unless stated.

| Change | 16 to 46% steal at every node | 48% at one voter, which it saturates |
|---|---|---|
| None | 29,244 to 30,845 | 10,994 to 20,391 |
| Only a queue that does not drain counts. Transit delays get an allowance. The saturated voter hands over (one seed) | 686 | 360 |
| That voter slows only bulk writes meanwhile | 0 to 1,340 | 0 to 1,552 |
| The reported utilization omits the stalls, so the bound on a rise is wider | 0 | 0 to 429 |
| A queue longer than a stall counts at once. The hand-over needs twice the steal of the other voters | 0 | 0 |

| Variant that failed | Result |
|---|---|
| No hand-over | 1,263 to 3,618 failures beside the saturated voter |
| A hand-over only after a second of queue | 0 to 1,457 |
| A hand-over whenever the other voters report a utilization below 0.8 | In a general overload the voters handed over in turn, which cost up to a third of the successful writes |
| A queue counts only once it has lasted for 200 ms and two stalls, without a hand-over | At five times the capacity, 29 to 134 of 6,000 reads failed in four of six seeds. None does now |

## Cost

The voters carry more, so the reads of keys that are being written wait longer. Slowest read in ms, with every key written 14 to 42 times a second; none failed:

| Load | Before | After |
|---|---|---|
| Steal at every node | 194 to 305 | 361 to 618 |
| One saturated voter | 468 to 1,061 | 340 to 1,212 |
| 20% steal and 10,800 writes a second. The successful writes rise from 20,000 to 62,000 | 182 to 317 | 1,128 to 1,809 |
| 20% steal and CPUs that barely carry the minimum rate | 1,219 to 2,328 | 2,068 to 3,111 |
