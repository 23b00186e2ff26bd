# A `WATCH` of the Go client waited for a paused node

**Found by** an independent tester (a model), as a lead.

**Symptom.** A watched transaction failed after 5 to 6 s while its node was paused, although the site's other copy was up.

**Cause.** No write on a reserved connection may move to another, because `EXEC` needs the connection's watches. That included the `WATCH` itself, which then waited for the timeout of its dial or reply.

**Fix.** A `WATCH` leaves a node that fails its health check, and is repeated once on a new reservation. It is never uncertain, so it need not outlast its deadline.

**Test.** `TestWatchLeavesAPausedNode`.

**Cost.** None.
