# With users, a resumed node still ran the backlog of a closed connection

**Found by** an independent tester (a model) of [the fix for full sockets](full-socket-hides-close.md).

**Symptom.** On a secured cluster with round trips of 250 ms, the frozen card was active again in three of three runs.

**Cause.** The 500 ms of refusals counted from the first read, but only a reply draws the reset. The first command waited longer than that for confirmed users. `WATCH` and `SCAN` can wait too.

**Fix.** They count from the first reply that the node or proxy writes after the stall. Writes are refused until then.

**Cost.** A connected client's refusals last longer if its next reply is slow.

**Test.** `TestBacklogOfAStallIsSuspectedUntilAReplyIsSent`.
