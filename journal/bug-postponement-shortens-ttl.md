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
| A second entry moves the deadline of the visible key | Not built. `PEXPIRETIME` would change without a write, and a short TTL can end first |
| A second entry sets the deadline after the first is released | Not built. It would be correct, but reads must wait from a time that the first entry names, until the second is visible. That needs a new rule for visibility and elections, and two rounds for each such write and for the later writes of its key |

**Tests.** The scenario `postponed-write-keeps-its-ttl`, and `TestTimeToLive*`, of which `TestTimeToLiveAtPartitionedHolder` is expected to fail.

**Cost.** While a holder's failure delays such a write, reads of its keys wait for it. An unscheduled one, and reads of its keys, take up to a round trip longer. Neither is measured. At most one byte in the entry and one in the intent.
