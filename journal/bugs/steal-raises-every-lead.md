# A few holders with steal slowed every write

**Found by** the [runs at 40 sites](../time-at-the-peak.md): the lead was 780 to 990 ms, while a tenth of the machines lost over 40% of their CPU time.

**Cause.** Exclusion needs a lagging feed or frequent pauses. A holder with steal catches up after each stall, and the CPU time of its other threads hides the stalls from the pause meter.
Omitting its report from the lead would not help: every release waits for its acknowledgement, so the other holders measure that delay too.

**Fix.** The voters average the steal that each holder reports with stalls of over 50 ms. One with over a third, and four times the median, is excluded without grants, until it is below half of that.
A voter is also compared with the median voter. No message is new.

Write p50 in ms on world8 with two copies, one seed; 507 without steal. Stalls last up to 150 ms, or up to 300 ms for the second figure.

| Steal | Before | After |
|---|---|---|
| 50% at one non-voter | 608, 748 | 507, 507 |
| 50% at the most distant one | 623, 750 | 505, 506 |
| 55% at two, and 8% everywhere else | 728, 869 | 635, 756 |
| 10% everywhere | 696, 807 | 694, 814 |

| Variant that failed | Result |
|---|---|
| The product of the steal and the longest stall exceeds 50 ms | It was just below that at 50% of steal, where writes took 20% longer |
| It exceeds 25 ms | Stalls of 300 ms with 20% of steal excluded all three non-voter sites. Their read p50 rose from 0 to 168 ms, for writes of 644 instead of 764 |
| Voters are compared only with all holders | Three starved voters of five were excluded, which shortens no commit |

**Tests.** `TestHoldersWithStealDelayNoOtherSite` (674 ms before, 504 after), and the scenarios `holder-with-steal-is-excluded` and `steal-that-the-median-holder-shares-excludes-nobody`.

**Cost.** The node has no local reads. The p50 of a client that stays there rose from 0 to 10 ms to 60 to 110 ms with a second copy at the site, and is a WAN round trip without one. Its other clients add to the load of that copy.

**Not fixed.** Steal that most machines share still raises the lead, as it must. At 40 sites the median was 11%, so only the machines above 44% would have been excluded. This has not run on real machines.
