# The excess writes of an overload ended as uncertain

**Found by** the measurements of the [budget for retries](../retry-budget.md), as 1% of the failures on one key. The overload matrix then showed 40% on many keys.

**Cause.** The Go client sent attempts whose replies could not arrive before the call's deadline. A node that stops reading refuses nothing, so the writes queued on the links, and left them in order with almost no time left.
The rule that withheld late attempts covered only the writes that waited for a token, and used the last delay, which one quick refusal reset.

**Fix.** While a link's oldest unanswered attempt is over 1.5 s old, the link sends no write whose remaining time is below that age, since replies keep their order. The write's own wait is added, up to the same amount. That counts as a refusal, so the write can still be repeated.
And no retry starts in the second half of its timeout if the remaining time is below twice the recent maximum delay of retries.

Three voters on one CPU, at three times their capacity for 20 s (one run each, on a shared machine):

| Load | Uncertain at the call's deadline, before | After | `UNCERTAIN` of a node, before | After | Goodput, before | After |
|---|---|---|---|---|---|---|
| `SET`s of 2 KiB | 130,790 of 298,859 failures | 0 of 320,645 | 5,187 | 11,265 | 90% | 92% |
| `SET`s of 256 KiB | 2,660 of 7,172 | 0 of 6,791 | 64 | 56 | 87% | 98% |

**A regression.** At first the limit was twice that age, however short. An independent tester showed that a healthy cluster with a latency of 485 ms then failed 35% of the writes with a timeout of 800 ms.
The table is of that first rule. With the present one and newer nodes, 0 of 261,001 and 15 of 6,485 failures were uncertain at the deadline.

**Tests.** `TestOrdinaryLatencyWithholdsNoWrite`, `TestWritesThatANodeOnlyRefusesAreNotUncertain` and `TestWriteIsNotSentBehindAReplyThatOutlastsItsDeadline`.

**Cost.** While every link to a node has awaited a reply for over 1.5 s, a write with a shorter timeout is refused, where it might have run and been answered in time. Urgent writes, bulk writes and watched transactions are exempt, and so is a write that is already uncertain.

**Not solved.** A node still answers `UNCERTAIN` to writes that it has started and cannot commit in their 4 s: 2 to 5% of the failures with 2 KiB values, in four runs of the final client.
Refusing a write that has waited until the last second before its `CLIENT DEADLINE` was built, and changed nothing: 5,361 and 12,842 such replies, against 7,884 and 4,658.
