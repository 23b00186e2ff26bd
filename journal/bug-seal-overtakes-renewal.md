# A seal overtook a renewal that waited for admission

**Found by** an independent tester (a model) of the tools.

**Symptom.** Behind a burst of writes, 8 of 8 renewals that reached the leader over 1.1 s before the deadline found their locks expired.

**Cause.** Seals bypass the window and the admission queue.

**Fix.** A seal waits for the conditional writes that arrived over a second before its deadline. If the deadline itself passes meanwhile, the write gets `TRYAGAIN`.

**Tests.** The scenarios `seal-waits-for-earlier-renewal` and `renewal-queued-past-deadline-is-refused`.

**Cost.** At an overloaded leader a seal can be late, and reads of the expiring keys then wait. Not measured.

## Renewals that a fault delays (`renewal-at-failed-leader`, not fixed)

In an independent tester's (a model's) runs with faults, 8 of 2,912 renewals that were sent in time found no key. Those records are gone, so the case was rebuilt in the simulator:
`PERSIST` 1.1 to 2 s before the deadline, at round trips of 100 and 300 ms, 60 runs for each row.

| Fault at the time of the renewal | It is sent to | Finds no key | Of those, answered before the deadline |
|---|---|---|---|
| None, or a holder is cut off | The leader or a holder | 0 | |
| The leader crashes, pauses or is cut off | A holder | 0 | |
| The holder's requests stall for 1.2 s | That holder | 39 | 0 |
| The leader is cut off for 1.2 s | That leader | 51 | 0 |
| The leader pauses for 1.5 s | That leader | 52 | 0 |

Each of those reached the leader that evaluated it less than 1 s before the deadline, or after it, and its reply is linearizable. The second before the deadline thus counts from the arrival at that leader.
It cannot count from the arrival at one that then fails: the other voters have the same state as without the renewal, and must let the key expire.
Refusing every resent write that finds an expired key would give the client nothing, and would fail writes at nodes that the fault has not touched. It was not built.

**Tests.** `TestDelayedRenewalFindsNoKeyOnlyAfterTheDeadline`, and `TestRenewalAtLeaderThatIsCutOffFindsItsKey`, which is expected to fail.
