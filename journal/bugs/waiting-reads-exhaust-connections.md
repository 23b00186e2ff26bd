# Reads of idle keys waited behind reads of written keys

**Found by** the [run with faults at all sites](../faults-at-all-sites.md), where 3,976 checks failed while one copy was paused and the other had no clock bound.

**Cause.** A read that waits for a write blocks its connection, and the client learns that only afterwards. While such reads held every connection of a pool, the others queued, and then shared connections with them.

**Fix.** A second pool has connections with `CLIENT NO-WAIT ON`, on which a node refuses each read that it cannot answer at once. While 16 links of the first pool are blocked, a read that would queue or join a batch goes there first.
A refused read returns to the first pool. An ordinary read has no further command, allocation or system call.

One client read 1,500 keys 8,000 times a second, while they got 4,000 unscheduled writes a second. It also read 1,000 idle keys a second, with TLS, at a site with one copy. Three runs of 7 s each, on four shared CPUs:

| Build | p99 of the idle keys, ms |
|---|---|
| Before | 368, 377, 354 |
| Reads that would queue are diverted | 111, 104, 105 |
| **Also those that would join a batch** | 19, 9, 11 |

In the last row, all idle reads of over 20 ms but one began in the first 250 ms. Links count as blocked only after 100 ms if no later read is answered, because that is also how a stall looks.

**A wrong guess.** At first, diverted reads still waited for the disk, and at a node of the previous release for writes. They then queued for 8 connections instead of 512. A read that needs the disk now returns to the first pool.
The previous release refuses the second pool's handshake. While reads waited for that refusal, the p99 there rose from 348 to 1,074 ms, so none is diverted before the pool has a link: 265 and 289 ms, against 141 and 326 without the fix.

**Tests.** `TestWaitingReadsDelayNoOtherReadAtLinkLimit`, `TestReadOfIdleKeyPassesMoreWaitingReadsThanLinks`, `TestNoReadIsDivertedAtEarlierRelease` and `TestNoWaitRefusesOnlyTheReadsThatMustWait`.

**Cost.** In that state a waiting read has one more round trip, and a pool has 8 more connections, or up to 64 at a distant site. A read of an idle key that needs the disk still queues with the waiting ones.
