# A write overload of slow links stopped all writes, and failed reads

**Found by** a model, in the simulator, and reproduced on real processes.

**Symptom.** At three times the bandwidth, no write succeeded after 5 s, most ended `UNCERTAIN`, and half of the reads failed.

**Cause.** The lowest rate of admission is 2 MB/s for each leader, and nothing bounded the bytes in flight. Origins then resent every queued write. Large values on slow CPUs had the same effect.

**Fix.** Leaders and origins have windows that follow their delivery rate ([policy](../../docs/policy.md#admission)). An origin's resends follow the measured delay. Holders spread a lagging feed at lower rates.

Single runs with values of 16 KiB, before and after. The real runs shared a busy machine:

| Links | Successful writes | `UNCERTAIN` | Failed reads |
|---|---|---|---|
| Simulated, 15 s: every uplink 3 MB/s | 293, 1,230 | 3,211, 93 | 1,417, 0 |
| The same, after a steady load | 219, 1,256 | 3,345, 145 | 1,690, 1 |
| One origin's uplink 1 MB/s | 250, 770 | 3,107, 0 | 0, 0 |
| Real, 24 s: four nodes with downlinks of 20 Mbit/s | 457, 2,055 | 3,207, 101 | 21, 3 |

**Tests.** `TestWriteOverloadOfSlowUplinksDoesNotCollapse`, `internal/engine/policy/delivery_window_test.go`.

**Cost.** A burst at an idle leader starts with 384 KiB in flight. While commits take 400 ms longer than they should, for any reason, large writes are refused sooner. On a busy machine with round trips of 200 ms,
one pipeline of 40,000 values of 2 KiB took 13 to 20 s instead of 6 to 15 s (six runs each). Wider windows for bulk writes gained little, and got other writes refused. Peak throughput is not measured.

**Not fixed.** A commit needs only a majority, so the windows see neither a feed that fills one voter's uplink nor the downlinks of a minority. With full uplinks, 47 of 6,000 writes end `UNCERTAIN`
(`TestWritesBeyondASlowUplinkAreRefused`).

**Late feeds.** The commit window now allows a quarter of its queue and of its minimum size while commits have queued and any holder reports that the network delays its feed. That needed no new message.
The table has means of four seeds, and of eight for the first and the last row, in 24 s with every uplink at 3 MB/s. About 2,100 writes succeed in every row but the third and the fourth, which have 1,900.

| Variant | `UNCERTAIN` | Exclusions of healthy holders |
|---|---|---|
| Before | 117 | 5.5 |
| Only the smaller minimum, after any queue | 108 | 5.8 |
| No queue at all, with a late feed and a recent queue. Commits on a LAN would then shrink the window to its minimum | 43 | 3.3 |
| The same with a late feed alone, which one holder's own link can cause | 42 | 3.3 |
| A quarter after any queue, and no burst. Every stall would then slow the next rise | 22 | 2.0 |
| A quarter, with a late feed and a recent queue (**kept**) | 50 | 3.1 |

Two thirds of the rest fall in the first 8 s. The leaders' first bursts, with their seven copies, fill the uplinks for 2 s before any report can arrive. `TestLateFeedShrinksOnlyACommitWindowThatHasAQueue` covers the rule.
It was not measured on real processes.

A minority with full downlinks is now [excluded](../exclusion.md) on purpose, and its clients leave. The test that expected no failed read there had 448, all by clients that stayed.
`TestWritesBeyondTheDownlinkOfHoldersExcludeThem` requires the exclusion within 3 s, and that no command fails elsewhere. It counts the holders' failed reads only until then, but a read fails after 3.8 s.
`TestWritesBeyondTheDownlinkOfHoldersFailNoReadAtAReadyNode` counts every read that was sent to a ready node. 3 of 2,001 failed until [waiting reads were forwarded](excluded-node-refuses-reads.md), and 199 of 3,800 writes still do.

A lowest rate of 40 instead of 500 while commits queue cut `UNCERTAIN` only from 290 to 209, and successes by a fifth, so it was removed. It did drain the queues of a bulk load on slow CPUs, but only after 8 s.
That load now fails 52 small writes in 15 s instead of 1,670 (`TestBulkLoadGetsNoOtherWriteRefused`), because the origins' first windows already fill the leaders' engines.
