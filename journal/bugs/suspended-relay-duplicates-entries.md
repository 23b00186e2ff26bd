# A suspended relay sent every entry a second time

**Found by** the [runs at 40 sites](../time-at-the-peak.md): non-voters received up to 43% of their entries twice. The simulator shows it with steal.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A suspended relay kept sending all ranges, only to show whether it was still late. Under steal, suspensions reach 16 s and follow each other | From 2 s on, one range and one more of every 32 keep that feed |
| Any late entry of the relay extended the suspension, also if its leader or the follower had stalled | Only one that a voter has delivered in time does |
| A stall of the follower's own packets looked like the relay's silence | That silence counts only while messages of other nodes arrive |
| An excluded follower kept both feeds for as long as its exclusion | It leaves the relay |

world8 with two copies and 1,000 writes of 1 KiB a second, one seed. Processes and packets each stall for the given share of the time, for up to 150 ms; with 300 ms the second figure applies.
The cells are those of the worst non-voter, or of the worst site, which receives 1.26 copies with its lease messages if it never suspends.

| Steal | Duplicates in percent, before | After | Copies over the WAN, before | After |
|---|---|---|---|---|
| None | 15 | 7 | 1.47 | 1.44 |
| 10% everywhere | 31, 42 | 7, 7 | 1.75, 2.25 | 1.64, 1.89 |
| 20% at the non-voters | 47, 44 | 8, 5 | 2.25, 2.17 | 2.10, 1.99 |
| 50% at one non-voter, which is now [excluded](steal-raises-every-lead.md) | 47, 46 | 5, 7 | 1.89, 2.25 | 2.30, 2.30 |
| 20% at the voters | 46, 28 | 26, 25 | 2.28, 1.85 | 1.98, 1.79 |

The p99 of the reads at the other nodes was no worse. The changes were not measured singly, nor on real machines.

**Not changed.** Suspensions are about as frequent, so such a site still fetches up to two copies over the WAN: its relay is really late. The duplicates beside stalling voters come from backup sources, which keep the reads from waiting.
The 30 suspensions of a node in the run with 300 million keys were not reproduced.

**Tests.** `TestStealAtHoldersDuplicatesFewEntries` had 49%. `TestValueEntersEachSiteOnce` has its original load again, 500 values of 8 KiB a second for two periods, and passes with it. Its second case measures ten periods.

**Cost.** After a long suspension the ranges return to the relay with a handover, which takes a round trip within the site.
