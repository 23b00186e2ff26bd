# Declined transactions moved a client's reads to another site

**Found by** an independent test of ef148fdb. The form at the proxy was a known issue.

**Symptom.** At 1,800 watched transactions a second whose `prepare` failed, up to 47% of them timed out, and the Go client's checks and freezes left a healthy site.
At the proxy, a burst of `WATCH` commands made `EXEC` return nil.

**Cause.** The client closed each such connection, and dialed without a limit. The proxy limited its dials, but counted the wait as part of the dial, and a `WATCH` could not take a link that became idle meanwhile. In both, one dial that timed out marked the node as down.

**Fix.** The router sends `UNWATCH` and reuses the link. Both share one [budget for dials](../retry-budget.md#dials), and a released link serves whoever has waited longest. A slow dial marks a node as down only if it has stopped answering elsewhere too.
The same load then used 72 connections, with no failure and no read at another site (one run).

**Tests.** `TestDeclinedTransactionsReuseOneLink`, `TestReservationsThatWaitToDialTakeReleasedLinksInOrder`, `TestSlowDialDoesNotMarkAnAnsweringNodeDown` and `TestWatchThatWaitsToDialTakesAnIdleLink`.

**Cost.** While a `WATCH` at the proxy waits for its turn to dial, the later commands of its connection wait too, for up to 2 s.
