# A second starved voter kept its ranges

**Found** at [40 sites](../time-at-the-peak.md), where two voters of a group had 51 to 60% of steal, and the group's ranges failed writes at every site.

**Symptom.** The simulator shows it with world8, 60% and 51% of steal at two voters and 5% at the others, in stalls of up to 300 ms, and 3,000 writes a second. One of the two kept leading, with a queue of up to 1.2 s and the lowest rate limit.

**Causes.**

1. A saturated voter handed over only while every other voter was healthy. So the first starved voter did, and thereby stopped the second.
2. It did so only once its queue stood, and for 10 s. The ranges then returned, and writes failed again.
3. A starved voter received reports against a working leader late, after their senders had withdrawn them, and campaigned. Its term unseated that leader.

**Fix.** A voter compares itself with a majority instead of all. It also hands over without a queue, for as long as it has under three quarters of the CPU time of a majority.
While it reaches its leader, such a voter waits for a candidacy before it campaigns, and late reports have expired by then.

**Test.** `TestStarvedMinorityOfVotersFailsNoWrite` failed before. Over eight seeds, with about 24,000 writes each:

| | Before | After |
|---|---|---|
| Seeds with failed writes | 3, with 149 to 622 | None |
| Slowest write, ms | 2,131 to 3,722 | 1,503 to 1,803 |

Without the change for the third cause, one of twelve seeds failed 1,052 writes.

**Cost.** The other voters lead and feed more ranges, also at a load that the starved one could carry. If it has the only log that can win while it reaches a leader that the others have lost, the election takes a second longer.
The fix has not run on machines with real steal.

**What remains.** With 55, 55 and 33% of steal, most voters are starved, and the third leads a third of the ranges. Five seeds of about 47,000 writes failed 267 to 3,224 before, and 0 to 1,302 after.

| Attempt | Result |
|---|---|
| Hand over if two voters of five have more CPU time | With three voters at 62 to 64% in an overload, 16 seeds had 86 to 164 elections instead of 46 to 99. The median read p99 rose from about 330 to 700 ms, and 81 reads failed instead of 2 |
| A lagging voter that has handed over does not end the allowances for stalls | No change in 15 runs |

## A partition beside starved voters

`partition-beside-starved-voters` stays open. With 19 to 68% of steal at the four remaining voters, the timeout is 500 ms, the election ends 1 to 1.3 s after the cut, and an ordinary write takes 750 ms.
Stalls also count as an overload, in which the writes that have waited for an election get neither a shorter lead nor a bypass of admission. Each row adds to the previous ones, with the slowest write in ms over eight seeds:

| Variant | 19 to 68% of steal | 30 to 80% |
|---|---|---|
| Before | 2,076 to 2,738 | 2,353 to 3,974 |
| The fix above (kept). One seed of the second column failed 72 writes | 2,099 to 2,347 | 2,265 to 2,667 |
| Those writes get both advantages unless the leader has a rate limit | 2,005 to 2,315 | 2,228 to 2,878 |
| They get them for twice as long after the election | 2,005 to 2,315 | 2,228 to 2,878 |
| They always get the shorter lead | 2,005 to 2,322 | 2,176 to 2,638 |

None comes near 1.5 s, so the last three were not kept. [Shorter timeouts](../stall-amplification.md#what-failed) had failed earlier.
