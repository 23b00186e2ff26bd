# A seal overtook a renewal that waited for admission

**Found by** an independent tester (a model) of the tools.

**Symptom.** Behind a burst of writes, 8 of 8 renewals that reached the leader over 1.1 s before the deadline found their locks expired.

**Cause.** Seals bypass the window and the admission queue.

**Fix.** A seal waits for the conditional writes that arrived over a second before its deadline. If the deadline itself passes meanwhile, the write gets `TRYAGAIN`.

**Tests.** The scenarios `seal-waits-for-earlier-renewal` and `renewal-queued-past-deadline-is-refused`.

**Cost.** At an overloaded leader a seal can be late, and reads of the expiring keys then wait. Not measured.

## Renewals that a fault delays

[Evaluation at the arrival](../renewal-arrival.md) has since replaced the refusals of this section, and their tests.

In an independent tester's (a model's) runs with faults, 8 of 2,912 renewals that were sent in time found no key. Those records are gone, so the case was rebuilt in the simulator:
`PERSIST` 1.1 to 2 s before the deadline, at round trips of 100 and 300 ms, 60 runs for each row.

| Fault at the time of the renewal | It is sent to | Finds no key | Of those, answered before the deadline |
|---|---|---|---|
| None, or a holder is cut off | The leader or a holder | 0 | |
| The leader crashes, pauses or is cut off | A holder | 0 | |
| The holder's requests stall for 1.2 s | That holder | 39 | 0 |
| The leader is cut off for 1.2 s | That leader | 51 | 0 |
| The leader pauses for 1.5 s | That leader | 52 | 0 |

Each of those reached the leader that evaluated it less than 1 s before the deadline, or after it, and its reply is linearizable.
No design lets it find the key: the other voters have the same state as without the renewal, and must let the key expire.

### A refusal

`TRYAGAIN` in place of "no key" was first rejected by argument, and then built in five forms. The commit "Prototype five refusals of a renewal that a failover delays" has them and the measurement.

1. The leader counts a resent write from its start at the origin.
2. It also looks in its log for the deletion of the key, because a tombstone has no deadline. A command that a node reads just after a pause counts from the start of the pause.
3. Instead, an origin that was the leader replaces the reply, if the entry had no effect.
4. The leader counts every write that started before its election from that start, with the rule for pauses, and remembers the deadlines that it has found expired.
5. Form 4, only for writes whose origin was the previous leader.

The simulator had three voters and round trips of 100 ms. Each cell is for 100 renewals, 1.02 to 2.01 s before the deadline: those that find no key, and in parentheses those that get `TRYAGAIN`.

| Fault | Sent to | Before | Form 1 | Form 2 | Form 3 | Form 4 | Form 5 |
|---|---|---|---|---|---|---|---|
| The leader is cut off for 1.2 s | That leader | 80 | **40** (38) | 0 (78) | 0 (80) | 0 (78) | 0 (78) |
| The same, under `ONCE` | That leader | 80 | **40** (38) | 0 (78) | **80** | 0 (78) | 0 (78) |
| The same, and another client takes the lock at the deadline | That leader | 80 | **43** (35) | **43** (35) | **33** (47) | 0 (78) | 0 (78) |
| The leader pauses for 1.5 s | That leader | 87 | **87** | **87** | 0 (87) | 0 (80) | 0 (80) |
| None, or the leader crashes | A holder | 0 | 0 | 0 | 0 | 0 | 0 |
| The leader crashes just after the arrival, and a second voter pauses for 0.8 s | A holder | 41 | 0 **(41)** | 0 **(41)** | **41** | 0 **(41)** | **41** |
| The same, just before the arrival, so "no key" is correct | A holder | 55 | 0 **(55)** | 0 **(55)** | 55 | 0 **(55)** | 55 |

**Fix.** Form 5, which changes no format. It passed 5,000 seeds. With real processes and 20 renewals, a pause of 1.8 s gave 20 `TRYAGAIN` instead of 20 times "no key", and a partition of 1.3 s gave 18 instead of 18.
Beside `15a9483` and `5fa2a26`, as the failed leader or as its successors, every reply agreed with a later read. The refusal needs the fix at the successor, and for a pause at the failed leader too.

**What remains.** The last two rows. In one execution the renewal reaches the leader, which crashes before it sends anything. In the other it arrives just after the crash. Every running node has the same state in both.
The first forbids "no key", and the second forbids an error, since no fault touches the origin. Form 4 thus trades one promise for another, and was not kept.
By argument, form 5 also misses a second change of leader, and a key that was deleted during a delay of over 7.6 s: the expired deadlines are only in the successor's memory.

**Tests.** `TestRenewalAtFailedLeaderFindsItsKeyOrIsRefused`, `TestDelayedRenewalFindsNoKeyOnlyAfterTheDeadline`, and `TestRenewalFromAnotherNodeAtFailedLeaderFindsItsKey`, which is expected to fail.

**Cost.** The key still expires, so a resend after `TRYAGAIN` finds none. Any conditional write of such a key is refused, such as `INCR` of an expired counter, and so can be one that is sent within 200 ms after a pause.
A leader keeps a hash and a deadline for each key that expires in its first 7.6 s. Neither is measured.
