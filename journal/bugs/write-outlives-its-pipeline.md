# A write behind a wait outlived the timeout of its pipeline

**Found by** reading, by the author (a model) of [an earlier fix](single-command-counts-as-bulk.md), and then reproduced on real processes.

**Symptom.** go-redis sent `GET card` or `SCAN`, and `SET card active`, as one pipeline with the documented 5 s. Packet loss between the proxy and the nodes delayed the read and then the write.
The client timed out, another site froze the card, and the write undid that: 8 of 12 times in two runs, and never without the read.
At a node, pairs of `SET` and `DBSIZE` on a link with a growing delay undid 8 of 15 freezes.

**Cause.** A write's 4 s restarted after a wait for reads, `SCAN`, `DBSIZE`, memory or the limit of 16,384 parts. go-redis's timeout covers the whole pipeline.

**Partial fix.** `InputDelay` subtracts the longest wait of over 800 ms, and all of over 2 s, from the time of the writes behind them. Waits of a bulk load, for large replies, or for a client that reads slowly are exempt.
The first case then undid 0 of 18 freezes. At a node, only the Go test shows the gain.

**Tests.** `TestLongWaitCountsTowardTheTimeoutOfALaterWrite`, `TestLongWaitForAReadCountsTowardTheTimeoutOfALaterWrite` and `TestInputDelayOmitsHealthyWaitsAndEndsWithItsPipeline`.

**Cost.** After a fault, such writes get `TRYAGAIN` or `UNCERTAIN`, even if their client's timeout restarts at each reply. So can those of the next 200 ms on a connection that is never idle.
Seven kinds of healthy pipeline got no error at a node or through the proxy with round trips of 150 ms, nor did the four that also ran with 300 ms. Speed is not measured.

**Still open:** `write-outlives-its-pipeline`, shown by `TestWriteBehindShortWaitsEndsWithinItsPipelinesTimeout`. Short or exempt waits still add up.
Even with all waits of over 800 ms counted, the second case undid 8 of 15 freezes, and 20 such pairs through the proxy undid 3 of 3. By reading, other waits, such as for `WATCH` or a failed `SCAN`, do not count for input beyond the current 16 KiB.

**Failed attempt.** Counting short waits too made that 0 of 3. But without a fault it failed 21 of the 30 `SET`s in pairs with `DBSIZE` at a node and 23 through the proxy, and 3 of a bulk load's 60 `DEL`s, which breaks a promise.
Adding up those of over 800 ms failed 7 of 12 healthy pipelines with round trips of 300 to 340 ms, as an independent tester (a model) showed; now none of 4 fails.
A server cannot tell whether a client's timeout covers a reply or a pipeline, or how long it is.

**Fixed** by [one deadline for each write](../write-deadline.md).
