# Stalls that the policy amplified

**Problem.** At [40 sites](all-the-sites.md), leaders admitted a quarter of their demand at utilizations of 0.3 to 0.5, and writes failed without a fault. The simulator had not shown that,
because it stalled only processes, and for at most 150 ms. On those machines the packets stall too, on other CPUs.

**The limit.** A node with a steal of *s* keeps 1 - *s* of its capacity, so no request need fail at a third of the capacity and 50% of steal. A read of an idle key need wait no longer than one stall of its own node.

**Method.** Unless stated, the figures are simulated: five voters and nine holders of world40, a step from idle to 3,750 writes a second for 25 s, and one seed.
"Heavy" is 19 to 50% of steal at the voters and 6 to 54% at the holders, in stalls of up to 300 ms, at the processes and separately at their packets.

## Causes and changes

Each row adds to the previous ones.

| Cause | Change | Scenario | Before | After |
|---|---|---|---|---|
| The commit window allows the delivered rate for one round trip plus 400 ms. If stalls add more, it shrinks in every round, down to 64 writes, and the origins' windows follow. Late timers also started the pacing, which added 200 ms to each hop | The windows and the resend timeout allow for the jitter of lease messages. Explained congestion causes no pacing | Heavy | 74,260 of 89,715 writes failed, 40 as `UNCERTAIN` | None |
| Late timers counted as a queue unless the machine reported steal | They count as stalls, unless the process uses 80% of its CPUs. They still slow bulk writes | Stalls of 150 ms without a steal counter | 20,151 failed | None |
| A leader's limits did not follow its ranges, and a stall lowered its floor | It gains the rate of the ranges that it gains. An isolated congestion restores the floor | From 5 s after a pause of two voters, at 7,500 writes a second | 1,828 failed | None |
| Each stall of a node restarted its silence timeouts, up to a round trip later | A short stall excuses twice its length | Slowest write of a partition at 10 to 20% of steal, three seeds | 2,354 to 2,714 ms | 2,070 to 2,084 |
| A read that was forwarded in a lapse depended on a second stalled node | It returns with the lease | Heavy, read p99 at 1,500 writes a second | 694 ms | 585 |
| Stalls exceeded the 200 ms of slack in a grant | 400 ms more after 5 s of such jitter | The same | 585 ms | 283 |
| Slowly varying packet delay counted as a transit queue. That held each limit just above its earlier load | The transit delay omits the jitter | Delays of up to 120 ms at each node, and a load that doubles; two seeds | 30,619 and 18,403 of about 77,000 failed | 864 and 332 |

With all 40 sites and stalls of up to 200 ms, the failed writes fell from 4,210 of 40,858 to none, and the read p99 from 476 to 251 ms.

**Real processes.** world4 with two copies on an idle machine of 32 cores, with and without those changes, three alternating runs. `SIGSTOP` took 10 to 35% of each node's time in bursts of up to 200 ms, at 40,000 writes a second.

| | Before | After |
|---|---|---|
| Failed writes of 360,808 | 0, 2,227, 1,175 | 0, 0, 0 |
| Write p99, ms | 5,308, 8,651, 7,274 | 1,360, 1,409, 1,376 |
| Check p99 at the worst site, ms | 274, 188, 266 | 166, 205, 240 |
| Then 120,000 writes a second without stalls: failed writes | 6,134, 0, 0 | 0, 0, 0 |
| Their check p99, ms | 1,163, 15, 21 | 29, 21, 21 |
| Their slowest check, ms | 1,200, 61, 33 | 317, 545, 328 |

The last row is not explained. The entries that shorten the grants again delayed no read in the simulator.

## The allowances hid a real overload

The next run at 40 sites failed 7% of the checks at twice the peak, against 0.006% before. In two groups of voters, most had 32 to 64% of steal. They were 2 to 6 s behind with nearly empty engine queues,
so the writes presumably queued in their network stacks. **The wrong assumption was that lease messages pass every queue of writes.** The collapse of the commit window had also been the only limit below 500 writes a second for each leader.

The simulator shows it with links whose bandwidth shrinks with the steal, and 6,000 writes a second. Each cell has two seeds, and about 14,000 reads of keys that are being written.

| Variant | Three voters at 62 to 64%: read p99, ms | Failed reads | Four at 32 to 53%: read p99 | Failed reads |
|---|---|---|---|---|
| Before all changes | 732, 793 | 0, 0 | 695, 679 | 0, 0 |
| With the allowances | 1,698, 858 | 11, 91 | 1,357, 871 | 0, 0 |
| Entries that are 500 ms late cut the rate | 1,303, 814 | 176, 80 | 961, 459 | 1, 0 |
| The windows then ignore the jitter, and a late leader refuses writes | 1,035, 489 | 216, 5 | 1,079, 721 | 0, 0 |
| The voter then also reports its congestion | 771, 1,066 | 15, 4 | 489, 281 | 0, 1 |
| A transit delay of 500 ms between voters has those two effects too (kept) | 567, 469 | 28, 2 | 283, 238 | 0, 0 |

A late leader at first refused writes after 500 ms, which failed 2 to 11 writes in three of 1,200 episodes of several faults. It now waits 1.5 s; the table predates that.
The heavy scenario still fails no write. The kept variant has not run on real processes.

## What failed

| Attempt | Result |
|---|---|
| A late leader with much more steal than another voter hands over (the commit "Hand over the ranges of a leader with late entries and much more steal") | 51 to 180 elections, which need the starved voters too. The read p99 rose to 2,365 to 2,910 ms |
| The mean of the jitter instead of its peak | Reads still failed in the overload, and 7,490 writes with varying delays |
| Explained congestion is no overload for the timeouts | No quicker failover, and 55 elections instead of 9 |
| Timeouts grow with the grants | Fewer elections, but 294 and 1,928 failed writes instead of 864 and 332 |
| No suspension of a relay while the voters have jitter | The duplicate entries stayed at 6 to 12% |
| A site is congested by the share of its nodes, instead of from half of them | Write p50 531 instead of 766 ms with one slow copy at most sites. Not kept, because more sites would lose both copies before writes slow down |
| The origins' windows follow the lead | No change |

## What stands in the way

- A voter's partition under 10 to 20% of steal takes 2.1 s. Without a fault, the slowest write there already takes 1.4 to 1.5 s, and the timeout is 500 ms.
- The lowest rate, 500 writes a second for each leader, is near what three starved voters carry. A few reads then still fail.
- At 40 sites, 9% of the entries that reached the non-voters were duplicates, probably mostly from suspended relays, which keep forwarding.
