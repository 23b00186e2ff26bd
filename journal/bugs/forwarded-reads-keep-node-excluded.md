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

**Left to try.** Prefer the feed only if it can catch up: if the link has delivered well over the write rate.

**Test.** `TestExcludedNodeCatchesUpBesideForwardedReads` is expected to fail.
