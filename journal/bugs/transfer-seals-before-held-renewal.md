# After a leadership transfer, a seal overtook the writes that the old leader held

**Found by** an independent tester (a model) of [the refusal of late renewals](seal-overtakes-renewal.md).

**Symptom.** During rolling restarts, renewals that reached the leader over 1 s before the deadline found no key, as in `15a9483`. With that refusal, the old leader's own clients got `TRYAGAIN` instead, although no fault had touched it.

**Cause.** A leader proposes nothing during a transfer, and copies the writes that it holds to the successor at its vote request. The successor sealed up to 1 s ahead before it had evaluated them.
It also took every write that the old leader started before the end of the election as having reached a leader.

**Fix.** For a round trip and a renewal interval after `TimeoutNow`, at most 500 ms, the successor seals only what the old leader could have sealed. Its seals also wait for the held writes in its queue.
The refusal applies only to writes that started before `TimeoutNow` arrived. No format changes. The tester's scripts, with real processes, one run each:

| Case | Before | After |
|---|---|---|
| 8 restarts at round trips of 150 to 300 ms: renewals that were in time and found no key | 10 | 0 |
| 10 restarts at 200 to 400 ms, 22,800 writes: refusals at untouched nodes | 13 | 0 |

**Tests.** `TestRenewalDuringLeadershipTransferFindsItsKey` and `TestRenewalThatStartsAtAFormerLeaderIsNotRefused`. Without any one of the three rules, one of them fails.

**Cost.** A read of a key that expires just after a transfer can wait longer for its seal. The simulator read a key at 40 deadlines, 0.1 to 2.05 s after the start of a drain:

| Round trip to the old leader, and between other nodes | Reads over 20 ms, before and after | Slowest before | Slowest after |
|---|---|---|---|
| 100 and 100 ms | 2 | 93 ms | 93 ms |
| 300 and 300 ms | 8 | 658 ms | 658 ms |
| 300 and 150 ms | 3 | 151 ms | 151 ms |
| 400 and 200 ms | 5 | 258 ms | 408 ms |

[Evaluation at the arrival](../renewal-arrival.md) has since replaced these estimates.

**What remains.** Another node's write that reaches the successor after that wait can still find no key: `TestRenewalThatATransferDeliversLateFindsNoKeyOnlyAfterTheDeadline`.
By argument, so can one at a round trip of over 450 ms, and one that its origin had already resent, which the old leader does not copy. A longer wait would delay more reads, and was not built.
