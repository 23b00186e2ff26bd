# Voters that were declared destroyed can serve

**Found by** a review of the documented limits, and shown on real processes by an independent tester (a model). **Fixed** where non-voter sites outnumber voter sites, by the [site lease](../site-lease.md), and later [by a refusal](paused-voters-serve-after-recover.md) in every cluster.

**Symptom.** Three of five voters were paused and cut off, and `recover --destroyed` named them. When they resumed, they served stale reads and acknowledged writes that were then lost.

**Why no fix exists in a small cluster.** They get the same messages in two executions. In one, the other sites are down, and the three are the majority that must serve. In the other, an operator has resumed the range without them.
A check after a long pause would stop the shown case, but not voters that are only cut off. To require most non-voter sites at all times would end the availability of a majority.

**Tried.** A voter granted, proposed and confirmed reads only while it heard every voter or half of the non-voter sites. In the simulator, two of three voters were cut off from all other nodes, with 10 seeds for each case:

| Case | Today | With the rule |
|---|---|---|
| They are declared destroyed; two non-voter sites | 10 stale reads | None |
| No operator acts; two non-voter sites | Writes continue | **No write, in 10 of 10** |
| They are declared destroyed; no non-voter site | 10 stale reads | **10 stale reads** |

The first two rows are the two executions above. The rule was not kept for such clusters.

**Test.** The scenarios `destroyed-*`. `TestDestroyedVotersMustBePoweredOff` runs both executions of the assumption.

**Cost.** In a large cluster, the loss of one voter site and half of the non-voter sites stops the ranges.
