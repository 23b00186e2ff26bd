# Writes were refused for seconds after an outage

**Found by** the [matrix of requests](../request-matrix.md).

**Symptom.** At 70% of the capacity, two of three voters were paused for 3 s. Most writes of the next 5 s were refused on idle CPUs, and some of those in the 3 s after that.

**Cause.** Admission took the wait of the writes in flight for a queue, in two places. A trace of the simulator showed both:

1. The origin measured a proposal delay of 3 s. That estimate falls at half speed, so for 2 to 2.5 s the origin refused every write of 1 KiB or more, as one that could not finish in time.
2. A resumed leader found its oldest write 3 s old, and so limited its origins to its delivery rate for 10 s. That rate had decayed during the pause, and further during those refusals. A window fell from over 3,000 writes to 264, and then oscillated.

**Fix.** `detectWriteOutage` notes when the node was last paused, or without a majority, for over half a lease period. Both delays count only from then, and the outage ends a leader's memory of queues.
A shorter interruption is not excused, because overloads and steal cause those.

**Results.** Three voters of one CPU on a busy machine, in two alternating runs with three pauses of two voters each (`--phases voters,voters,voters`):

| Cell | Failed writes | Before | After |
|---|---|---|---|
| `writes/port/many`, 5,600 a second | In the pause and the next 5 s | 30,994 to 33,621 | 16,376 to 17,060 |
| | From 5 to 8 s after it | 0, 276, 255, 34, 518, 31 | None |
| `writes/port/one`, 9,800 a second | In the pause and the next 5 s | 46,590 to 71,235 | 22,525 to 25,859 |
| | From 5 to 8 s after it | 21,142, 16,612, 653, 20,438, 0, 0 | None |

The pause itself spans 16,800 and 29,400 writes. Both earlier runs on one key also refused thousands before the first pause, so load on the machine may explain a part of their figures.
In the simulator, at 10,000 writes a second, the last refusal now comes within 2.5 s of the end of a pause of 1.5 to 6 s of any voters, instead of 6.5 s. Those that remain are the backlog's, and the slow start of a new leader.

**Tests.** `TestWritesAreAcceptedAfterPauseOfMajority` failed 1,290 to 5,291 writes in each of 8 seeds, and fails none in 24. `TestWritesThatWaitedForAnOutageAreNoQueue`.

**Cost.** After an outage, a leader behind a slow link admits a burst as an idle one does, until it sees the queue again.
