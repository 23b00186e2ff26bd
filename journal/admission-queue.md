# One admission queue that starts open

**Problem.** [The previous controller](admission.md) always held a rate limit just above the usage, and any three busy nodes could lower it.
One slow edge site therefore got over half of the world's writes refused when the load rose. A restarted leader stayed far below its rate,
because each step rescanned every waiting proposal (64% of its CPU). A bulk load or one hot hash tag got freezes refused.

## Design

- Ordinary writes have no limit until a voter or most sites report a queue. Bulk writes have their own rate, which any node can lower, and which their origins enforce.
- Origins and leaders use the same queue. Its flows are slots, not ranges: with ranges, the other keys of a hot range would fail with the hot tag.
- Single and pipelined writes share the ordinary class equally. Strict priority for single writes would let a connection pool starve a multiplexing client.
- A waiting proposal is not in the list that a step scans. Only waiting renewals are scanned, once in each renewal interval (rule R10).
- An urgent write never waits. It takes along the writes that it must follow, or has them refused.

## Real processes

Three alternating runs each, on 7 to 10 CPUs of an otherwise idle machine, with three voters and phases of 10 s. The freezes were not urgent. Times are in ms.

| Phase | `b1d367f` | This design |
|---|---|---|
| A sole voter restarts into 30,000 writes/s, for 40 s | 48 to 51% refused | None refused; p99 normal after 4 to 5 s |
| One edge site is starved, and the load triples | 55 to 57% refused, p50 1,233 | None refused, p50 527 against 501 before |
| Its link is slow instead | 46 to 57% refused | The same |
| Large batches beside 4,200 single writes/s | 2 to 4% of the writes refused; freeze p50 554 to 913; batches at 3,500 to 5,300/s | None refused; 319 to 336 against 319; 3,400 to 4,600/s |
| 20,000 writes/s to one tag | 5% of the other writes refused, and 11 to 12% of that tag's freezes; check p99 8 to 11 | None refused; freeze p50 353 to 390 against 319; check p99 11 to 26 |

These runs include the exclusion of slow holders. Admission alone also refused nothing beside the starved site, at a p50 of 554 to 582.
When delayed reads could lower the bulk rate to its minimum, the batches ran at 1,700 to 1,800/s. They now leave it the rate of the ordinary writes.

## What failed on the way

Single runs, in the simulator on world8 unless stated. Most steps included other changes.

| Attempt | Result | Remedy |
|---|---|---|
| No margin in the lead, because it adds 300 ms to urgent writes | A doubled load on full uplinks delayed a read by 246 ms | The margin applies only after a steep rise, and in the first congestion |
| Only the delay of the leader's own entries counts | One voter's full uplink is a minority for the other leaders, so they kept growing: 206 ms | That voter's entries count too. With slower growth: 24 to 57 ms, where the previous design had 16 |
| No bound at all before congestion | At four times a load that used 70% of the CPUs, two voters handed over their leaderships | Busy CPUs bound the rise. The last voter to drain an overload keeps its role |
| That bound follows the utilization, and a cut follows the last usage | A real node fell to 4,000 of 30,000 writes/s: its engine was 80% busy at either rate, and stalls lowered the usage | The bound decays slowly and widens while nothing queues. A cut ignores stalled rounds, and is undone if the congestion ends before it could act |
| The leader also enforces the bulk rate exactly | After each cut it refused light bulk writers, whose origins had not heard yet | It enforces twice the rate |
| One commit window for both classes | The first second of a bulk load failed 1 to 66 ordinary writes | A window for each class, and an origin starts with a share of the bulk rate |
| An origin whose window has shrunk waits until it fits | A hot tag failed 0.9% of the other writes at 40 sites | It starts one write for every four that finish: none failed |

## Costs

An open start overshoots. From idle to three times the capacity, no read or urgent write failed, but in the first 6 s the slowest read of a written key took 1.9 s
(0.9 s at 40 sites), and the urgent p50 was 13 to 21% higher. Afterwards it was 6 to 9% higher. A rise within the capacity makes writes up to 300 ms slower for a second or more.

## The latency of urgent writes

The goal is a p50 within 10% during an overload, and it is missed. An urgent write skips every queue of admission, but becomes visible only after the earlier entries of its range.
In an overload every range has scheduled entries, so even a cold freeze waits for the lead of the ordinary writes, and that follows the queues of saturated engines.

The scenario `flood` of scripts/overload offered 30,000 writes a second to voters of one CPU each. Each variant has two alternating runs, on CPUs that the generator shared. Times are the p50 of scheduled freezes in ms, which was 520 to 529 before the flood.

| Variant | First 3 s | Afterwards | Excess writes carried each second |
|---|---|---|---|
| As built | 894, 896 | 673, 653 | 9,400, 7,500 |
| No longer flush interval on saturated voters | 867, 898 | 639, 640 | 9,500, 6,700 |
| The rate resumes at 75% of the capacity, and grows slowly | 877, 834 | 616, 600 | 5,200, 3,900 |
| No margin in the lead | 631, 633 | 625, 648 | 8,100, 6,900 |

None reaches 575, so none was kept. The second gains about 20 ms, which is the difference between runs. The third gives up nearly half of the capacity for 55 ms. The fourth helps only at first, and the margin is what keeps reads from waiting then.
With ideal CPUs, the simulator has 8% at 8 sites and 14% at 40. Meeting the goal needs a visibility order for each key instead of each range, or a log for urgent writes; neither is built.

In the second run as built, 3 of about 700 urgent writes failed, with errors that were not recorded. With 20,000 writes a second to one hash tag, a distant node fell behind the log that 1 GiB of memory retains, which is 1.5 s of that load.
It caught up by a snapshot, and 13 of its urgent writes to that tag failed, in one of three runs.
