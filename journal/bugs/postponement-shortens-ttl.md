# A postponement shortened a relative TTL

**Found by** independent testers (models) of the core, the clients and the request histories.

**Symptom.** While one non-voter was paused, a key with `PX 1000` had its deadline 573 to 735 ms after the last read that missed it.

**Cause.** The deadline counts from `visible_at`, and reads skipped the postponed entry after that time.

**Fix.** An entry and its intent say if they set a relative deadline, other than that of an id-key. Reads do not skip such an entry. The same script now measures 1,002 to 1,004 ms.

**Unscheduled writes** lost a one-way delay of their TTL without any fault (39 ms in the simulator, and 94 ms without clock sources), because reads miss them until the intent arrives.
Such an entry is now stamped a round trip to the farthest holder ahead, and its deadline counts from then.

**What remains.** If a fault delays the intent beyond that lead, the site that lacks it misses the write until its lease ends. It has the same state in an execution without the write, where it must answer locally.
The leader has the same state as without the fault, so no deadline that one entry fixes is right in both. The TTL never counts from before the command's start.

| Way to remove the rest | Result |
|---|---|
| A lead that outlasts every lease, as with `lead_covers_expiry` | Simulated. It fixes a partitioned holder, but with a delayed leader `EX 1` still lasted 543 ms. At round trips of 300 ms a write takes 1,169 ms instead of 641, so it is not the default |
| A second entry corrects the deadline | Built in three forms, below. Each breaks another promise |

**The second entry.** When an entry with a relative deadline becomes releasable after its timestamp, the leader appends one that adds the delay to the deadline. The forms are cumulative:

1. Only that entry.
2. Voters release the first entry only with a correction that is on time, and postpone it (R9) to the correction's time.
3. The leader evaluates no later conditional command of the key until that release.

They ran in the simulator, with three voters, two non-voters and 10 seeds for each case. The write is `SET PX 1000`. Times are the worst of the 10, in ms.

| Case | Round trip | Today | Form 1 | Form 2 | Form 3 |
|---|---|---|---|---|---|
| A holder is cut off: latest deadline seen, after its last miss | 100 | 943 | **943** | 1,326 | 1,326 |
| Runs in which reads see two deadlines | 100 | 0 | **6** | 0 | 0 |
| The same, with a pipelined transaction of `INCR` and `PEXPIRETIME` | 100 | 0 | **6** | **10** | 0 |
| A holder is cut off: latency of the write (the bound is 1,200) | 300 | 1,031 | 1,031 | **1,339** | **1,339** |
| No fault: 20 pipelined transactions of `INCR` and `PEXPIRE` | 100 | 265 | 265 | 265 | **3,145** |
| The same: commands that fail, of 210 | 300 | 0 | 0 | 0 | **118** |

Form 1 shows the first deadline before the correction. Form 2 hides it from reads, but the entries in between already have it in their replies and their decisions.
The leader evaluates those before any message can tell it of the fault, so form 3 must wait without a fault too, which limits a rate limiter's key to one write per release.
No form was kept.

**A refusal, or a later expiry.** Two more forms were built. Both notice at each node that an entry with a relative deadline has become visible late.

4. The origin answers `UNCERTAIN` for that write. `TRYAGAIN` would be false, since the entry is committed and later ones depend on it.
5. Each node delays the key's expiry by that lateness. Reads wait, and so does a write that finds the key expired.

They ran in the same simulated cluster, at a round trip of 100 ms, with a TTL of about 3 s and a holder whose messages stall for 400 ms. A key is early if a read finds it expired less than its TTL after the last miss.

| Of 10 seeds | Today | Form 4 | Form 5 |
|---|---|---|---|
| Keys that expire early, by up to 84 ms | 10 | **10** | 0 |
| The same, if the reading node restarts in between | 10 | **10** | **10** |
| The stored deadline, which `PTTL` and backups report, is early by up to | 85 ms | **85 ms** | **85 ms** |
| Writes that fail at an untouched node | 0 | **10** | 0 |
| Slowest read at the expiry, at an untouched node | 1 ms | 1 ms | **334 ms** |

Form 4 changes nothing for readers, and fails writes that must succeed. Form 5 delays reads long after the fault, and a restarted node has forgotten the lateness. To store that takes a second entry, which is form 1. Neither was kept.

**Evaluating entries again.** The commit "Prototype a log that evaluates entries again after a late release" has this design, in 239 lines, and the next one removes it.

6. An entry with a relative deadline, and each later one of its keys, is provisional: it carries its request and input records, and is not visible. Once it is released, no later read can miss it.
   The leader then appends a revision, whose commit makes it final. If the release was late, the revision has the results of evaluating those entries again at that time.
7. The same, with a lead that is a round trip longer, so that reads do not wait for the revision.

A timely release needs a revision too. Without one, a new leader has the same log whether its predecessor saw a timely release and showed the deadline, or a holder is still missing the write. It must keep the deadline in the first execution and move it in the second.

Both forms pass the check of `TestTimeToLiveAtPartitionedHolder`. Form 6 also passed 5,000 seeds and the scenarios. The first rows are the worst of 10 seeds in the same simulated cluster, with a new script. Times are in ms.

| Case | Round trip | Today | Form 6 | Form 7 |
|---|---|---|---|---|
| A holder is cut off: the deadline is early by | 100 | 139 | 0 | 0 |
| The same: distinct deadlines in reads and a pipelined `PEXPIRETIME` | 100 | 1 | 1 | 1 |
| The same: latency of the write (the target is 1,200) | 300 | 1,116 | **1,512** | **1,512** |
| No fault: latency of the write | 300 | 659 | 952 | 1,004 |
| No fault: slowest read of its key at a non-voter | 300 | 10 | **316** | 2 |
| No fault: 20 pipelined transactions of `INCRBY` and `PEXPIRE` | 100 | 264 | 361 | 408 |
| `TestWriteWithTimeToLiveKeepsFailoverBoundWithoutClockSources` (the bound is 2,000) | 435 | Passes | **2,039** | **2,039** |
| `TestFailoverTime` with `SETEX` for every write, 64 seeds | `world8` | Passes | Passes | **21 of 71** episodes with one voter exceed 1,500 |
| The same: median time of blocked reads in those episodes | `world8` | 408 | **4,408** | 148 |

So the bug can be fixed, without form 3's limit on a key's rate, but at a round trip for every write with a relative TTL. Neither form was kept: both exceed the promised bound on a failover in one test,
form 6 makes reads wait without a fault, and form 7 misses the failover target. They also add two kinds of entry, from cluster version 8, and were not run with real processes or earlier releases.
That this cost is necessary is shown only for these designs.

**The contract.** "At least the TTL from the start of the command" is now the promise, because no client can rely on more.

- *From the reply.* In one execution the reply takes 1 ms to reach the client, and in another the whole TTL. Every node has the same state in both, so the key expires at the same time.
- *From the last miss.* In one execution a holder gets the intent in time. In another it is cut off just before, and serves its lease. The leader has the same state in both when it fixes the deadline, and the
  holder has the same state as if nobody had written, so it must answer. No single entry is therefore exact in both. This proof does not cover a second entry: form 6 works, and was rejected for its cost.

**Tests.** The scenario `postponed-write-keeps-its-ttl`, and `TestTimeToLive*`, of which `TestTimeToLiveAtPartitionedHolder` requires both the contract and the miss after the start of the TTL.

**Cost.** While a holder's failure delays such a write, reads of its keys wait for it. An unscheduled one, and reads of its keys, take up to a round trip longer. Neither is measured. At most one byte in the entry and one in the intent.
