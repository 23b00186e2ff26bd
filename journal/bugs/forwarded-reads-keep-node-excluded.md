# Forwarded reads keep a node excluded

**Found by** an independent tester (a model), on real processes, while it attacked [the fix for clients that stay](excluded-node-refuses-reads.md).

**Symptom.** A non-voter with four shards and a link of 4 MB/s gets 500 writes and 3,000 reads of 2 KB a second. After one pause of 6 s it stayed 8 to 16 s behind, and served half of the reads, in every run.
Without the reads it was ready after 10 s. The build before that fix stayed behind in one of two runs, and was ready after 14 s in the other.

**Cause.** The replies to the forwarded reads fill the link. They are late, so the feed pauses for three quarters of the time, and its window shrinks to the minimum. The lag then keeps nearly every read forwarded.

**Attempts.** Each row adds to the previous one, and has one run. The last column is the slow link of the earlier fix, which carries only half of the writes.

| Variant | Simulator: ready after | Real processes | Failed checks on the slow link |
|---|---|---|---|
| None | Not in 30 s | Never | 0 to 25% |
| While replies are late, the larger of the feed and the replies gives way | 14 s | 3 s behind after 46 s; 98% of the reads served | Not measured |
| Replies that outweigh the feed also stop for half of each period, since a short queue drops packets and delays none | 10 s | 0.7 s behind after 36 s | 50% |
| A round at most halves the window's rate | 10 s | Caught up after 22 s | 39% |

On the slow link the feed's window collapses, so the replies outweigh it, and are then throttled although the node cannot catch up. That undoes the earlier fix, so none was kept.
The commit "Try to give an excluded node's feed half of its link" has the last variant.

**Partial fix.** The feed has priority only if it can catch up (`InboundMeter.IsFeedStarved`): the link has delivered over twice the write rate, and the feed has had under 1.5 times that rate.
The write rate is the growth of the released indexes, times the mean size of the entries that arrive. The feed then does not pause, and reads are forwarded for at most half of each period. Any other node behaves as before.

In the simulator, the node is ready after 7 to 9 s in 8 seeds. These are runs of the tester's load on real processes and a busy machine, for 48 s after the pause. The link is a multiple of the writes' 1 MB/s, and each cell has one run unless it has a range.

| Link, reads a second | Before: ready after | Reads served, failed | After: ready after | Reads served, failed |
|---|---|---|---|---|
| 12, 3,000 | 4 s | 145,041, 0 | 4 s | 144,916, 0 |
| 4, 3,000 | Never | 65,353, 78 | 38 to 44 s (four runs) | 78,770 to 93,117, 640 to 1,549 |
| 2.5, 1,000 | Never | 23,957, 3,749 | Never | 20,064, 4,189 |
| 1.5, 500 | Never | 1,060, 14,033 | Never | 5,215, 8,672 |
| 0.6, 200 | Never | 65, 9,664 | Never | 282, 9,530 |

With a link of 2.5 and almost no reads, the node needs 28 s. A shard there receives only about twice its writes in all, so the condition rarely holds.
With a link of 4, the one traced shard was within a second of the voters after 6 s. It then stayed up to 2.7 s behind while the client's backlog kept the link full.

These variants were not kept. Each row adds to the previous one, and has three runs with a link of 4.

| Variant | Ready after | Reason |
|---|---|---|
| The link's peak rate of the last 10 s counts | 38 to 44 s | No gain |
| The priority lasts for the whole exclusion, also without a lag | 24 to 40 s | It would delay the reads of a node that stays excluded for its late replies |
| A round at most halves the window's rate | 32 to 38 s | It also changes the slow link, where it was not measured |

**Cost.** More reads fail while the node catches up. An excluded node adds up its ranges' released indexes in each tick.

**Tests.** `TestExcludedNodeCatchesUpBesideForwardedReads` and `TestFeedIsStarvedOnlyIfItCouldCatchUp`. `TestExcludedNodeCatchesUpOnLinkWithLittleSpareBandwidth` is expected to fail.
