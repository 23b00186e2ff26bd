# Writes filled the allowance for stalls, and delayed reads

**Found by** `TestOverloadOfStarvedVotersDelaysFewReads`, which passed with only 50 to 80% of the seeds, so that unrelated changes broke it.

**Symptom.** With three of five voters at 62 to 64% of steal and twice the writes that they carry, the read p99 at the other sites was up to 1.4 s, and a few reads failed.

**Cause.** A leader's commit window allows a round trip, the jitter of stalls, and 400 ms. In an overload the writes fill all of that, and each stall then adds to it.
Entries missed the longest lead, and votes waited behind them, so some ranges had an election every second.

**Fix.** Once a second queue forms within 10 s, the window omits the jitter and half of the 400 ms. A single outage keeps the allowance, without which [stalls collapse the window](../stall-amplification.md).

| Variant, 16 seeds | Seeds that pass | Median read p99, ms | Writes that succeed |
|---|---|---|---|
| Before | 13 | 156 | 25,170 |
| No jitter only while a feed is late | 13 | 213 | 24,702 |
| The fix, but from the first queue on | 15 | 80 | 26,811 |
| The fix | 15 | 86 | 25,333 |

On an earlier commit with 6 of 12, a penalty for feed sources with jitter gave 8. Seed 3 fails with the fix.

**Tests.** That one, and `TestOnlyRecurringQueuesEndTheAllowanceForJitter`.

**Cost.** Under heavy steal, two outages within 10 s can get writes refused for the next 10 s.
