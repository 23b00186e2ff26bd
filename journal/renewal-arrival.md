# Renewals are evaluated at their arrival

**Problem.** The promise was that a renewal which "reaches the leader" 1 s early finds its key. No client can observe that event, and three files estimated it, for queues, failovers and transfers.
They only turned a late `0` into `TRYAGAIN`: the key expired all the same, and a renewal from another node still got `0` after a slow election ([five forms of that refusal](bugs/seal-overtakes-renewal.md)).

**A wrong guess.** That record says "no design lets it find the key". This holds only if the origin fails. A live origin resends to every voter, and until a seal or a deletion no client has seen the key expired.

| Option | Result |
|---|---|
| Promise only that a renewal takes effect between its request and its reply | Simplest, but every slow election loses locks. Not built |
| Evaluate at the arrival whenever the key is unsealed | The first plan. It breaks cuts, see below. The mutation `r10-renewal-ignores-later-write` is this design, and the simulator rejects it |
| The same, but not before the arrival of any write in the log | Chosen |
| Let a cut include a renewal without the entries before it | It needs a new backup format. Not built |

**Cuts.** A cut at a deadline includes a renewal of it with every earlier entry of the range. If one of those began a second after the deadline, a restore to the deadline would contain a write from after
its time. So the leader keeps the latest arrival among the log's writes, and sorts its queue by arrival once a renewal is overdue. A new leader takes that time from the last write's timestamp. If the log has been compacted
beyond it, the renewal's origin must have had those entries when the command arrived, which is why an arrival has an index too.
`SCAN` and `DBSIZE` needed no change: they omit only sealed keys.

What each part gains by itself. Each has a mutation `r10-renewal-*` that removes it:

| Part | Scenario that fails without it |
|---|---|
| Evaluation at the arrival | `renewal-queued-past-deadline` |
| The arrival is `latest`, not `earliest` | `renewal-after-deadline-finds-no-key` |
| Only commands on one key, with or without `ONCE` | `delayed-transaction-finds-no-key` |
| Sorting by arrival | `renewal-survives-slow-election` |
| Later writes wait for an overdue renewal | `renewal-queued-past-deadline` |
| A new leader waits a round trip before it seals | `new-leader-waits-for-resent-renewal` |

In `TestRenewalFromAnotherNodeAtFailedLeaderFindsItsKey`, 16 of 16 renewals find their key, 1.1 to 2 s early, with elections delayed by up to 2.4 s.

**What the simulator missed.** With real processes, 60 keys were renewed 1.3 s early at a non-voter, while one of three voters was killed and another paused for 1.5 s. Three runs each:

| Build | Renewals that find their key |
|---|---|
| `b1d367f` | 18, 18, 18 |
| The parts above | 40, 40, 40. The paused voter stayed the leader of its ranges, and sealed them before it read its sockets |
| A paused leader waits too | 60, 60, 60 |
| The same, and clients of the voters write other keys of those slots just after the deadline | 45, 45, 45 |
| A leader reads its sockets for 100 ms after a long pause, before it appends a write | 60, 45, 45. The simulator shows that race, but it was a wrong guess about these runs |
| Voters pass old proposals to a candidate that has just returned | 60 in 8 of 8 runs. The resumed voter had won an election, and had missed the origin's copies |

The wait after a pause first used the measured round trip, which is zero while all holders look silent. It now uses the longest allowed one.

**What remains, with its proof.** In one execution the renewal waits in a paused or cut-off origin, or in the network. In another it was never sent. Every voter that can lead has the same state in both,
and must let the key expire in the second. So a renewal assumes that its origin runs and reaches the voters. A message that a draining leader passes on late is the same case, and so is one in the socket of a paused leader.
`TestDelayedRenewalFindsNoKeyOnlyAfterTheDeadline` and `TestRenewalThatATransferDeliversLateFindsNoKeyOnlyAfterTheDeadline` hold what is left: that reply never precedes the deadline.
With the 4 s limit on an answer, a renewal that is over 5 s early therefore finds its key or gets an error, under any fault.

**Costs.**

- A client of a leader that is itself cut off or paused now gets `0` where it got `TRYAGAIN`. The key had expired in both cases.
- A proposal has 7 to 11 more bytes.
- Reads of a key whose seal falls due within a round trip of an election, or 500 ms of a pause of its leader, can wait for that seal. Not measured.
- While an overdue renewal waits for its record, the later writes of its range wait too. It skips admission, so only a slow disk makes that long. Not measured.
