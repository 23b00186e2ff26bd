# Stolen CPU time stopped a bulk load

**Symptom.** On 172 virtual machines with 0 to 54% steal and 10 to 40% utilization, a bulk load began at 110,000 keys a second, slowed down, and failed when one leader's writes had no answer for 60 s.

**Causes.** Each pause of a holder or a feed source counted as a transit queue, and lowered the bulk rate by 20 to 36%. Growth is 4% a round for 5 s after each decrease, so one signal in seven rounds outweighed it.
Below 500 units a second, a signal of a single node also prevented all growth.

**Fix.**

- Batches that arrive much faster than they were proposed replace each other as samples. A pause ends with a batch that has hardly waited, and a full link does not.
- A decrease is undone if the congestion ends within that round, as it already was for ordinary writes.
- Only transit queues at most nodes, or CPUs that are over half busy, keep the rate below 500.

A longer persistence for all signals was not built. It would delay the reaction to a full link, whose first second already delays reads.

`TestStolenCPUTimeStopsNoBulkLoad` pauses nodes of `world8` for 20 to 250 ms, and offers 50,000 bulk writes in 10 s. Before is one seed, and after is two.

| Paused nodes | Mean time between pauses | Bulk writes before | After |
|---|---|---|---|
| Three | 0.2 s | 41,700 | 44,300 to 45,700 |
| All | 1.5 s | 30,800 | 42,400 to 46,500 |
| All | 0.5 s | 23,400 | 34,400 to 38,700 |
| All, and their timers are 3 ms late | 1.5 s | 13,200 | 20,400 to 24,300 |

With 150 µs for each call instead of 40, the last two rows had collapsed to 2,700. The first and the third part of the fix raised them to 22,300 and 24,400.

Late timers at most voters still counted as general congestion above 25% utilization. A node now [reads its machine's steal](../stolen-cpu.md), to tell them from
the competition of its neighbors for the same CPUs, which fewer writes do relieve.

## Ordinary writes

With late timers, two of three seeds also refused 13 to 16% of 1,000 ordinary writes a second. Overlapping pauses had delayed a commit by over 400 ms, so the leader assumed a slow link for 10 s, and gave its origins
windows of one second of the delivered rate. A write stayed in its window for nearly that long, so the rate and the windows shrank together to the minimum. The windows are now twice as large while nothing waits at the leader
and its commits are on time. No write failed in those seeds after that.

Its unit test showed a second cause. The delivered bytes were converted to a cost as if they were one write, which omits the cost per write. The windows were thus half as large as intended for values of 2 KiB,
and by calculation a twentieth for writes of 100 bytes. The conversion now uses the mean size.
