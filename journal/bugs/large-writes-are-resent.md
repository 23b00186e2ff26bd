# A few large writes blocked small ones on slow links

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** With one of three voters paused, 40 small writes after four of 1 MiB were done after 2 to 7 s at 50 Mbit/s, 5 to 27 s at 20, and over 20 s at 8.

**Cause.** The origin resent each unanswered write every 250 ms, whatever its size, behind the copy that was still in transit. A new leader also sent each entry twice, in `pipelineAppend` and through Raft.

**Fix.** A range with a large write [resends later](../../docs/policy.md#admission), and not behind a backlog in the transport. A term stops using `pipelineAppend` at its first entry of 128 KiB.

On real processes and a busy machine, the small writes are now done after 2.1 to 4.1 s at 50 Mbit/s (9 rounds; 2.1 to 8.3 s in 27 rounds before), 4.7 to 8.3 s at 20 (9 rounds), and 13 to 15 s at 8 (4 rounds).

**Tests.** `TestLargeWriteInTransitIsNotResent`, `TestNewLeaderSendsALargeEntryOnce`, `TestLostLargeWriteIsResent`. The simulator has no transport queue, so none covers the backlog.

**Cost.** A large write that is really lost, and the origin's later writes to its range, wait up to 1.5 s instead of 0.2 to 0.8 s. A large write that waited for an election takes one more round trip.

**Not fixed** (`write-overload-of-slow-links`). During an election the origin sends a write to every voter and again to the winner, and the voters relay theirs.
A voter can get an entry from both Raft and a feed, and a stalled feed is requested again. Small writes wait behind all these copies, since each channel is one ordered stream.

A tester later saw 12 s at 20 Mbit/s. With every downlink limited, round trips of 60 ms, and 40 connections that retry after errors, the small writes were done after 1.8 to 4.4 s at 50 Mbit/s (12 rounds) and 3.8 to 19.2 s at 20 (24 rounds, median 11 s).
Omitting the voters' relay would save only one of the winner's three copies, and an origin that cannot reach the leader depends on it. It was not tried.
