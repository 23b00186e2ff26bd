# Clients that stayed at an excluded node lost most of their reads

**Found by** the runs of [exclusion](../exclusion.md), and listed by an audit (a model): on a slow link, 55 to 68% of their checks failed, against 13 to 42% at `b1d367f`.

**Wrong guess.** The known issue blamed the timeout of one second at an excluded node. Without it, the failures only began later. `b1d367f` failed fewer because one slow site slowed the writes of all.

**Causes.**

| Cause | Fix |
|---|---|
| The short timeout, and a refusal when no voter could take the read | Removed. The Go client and the proxy leave by the slot map and by hedging, and needed neither |
| Each voter keeps at least 4 MiB of feed in flight. On a slow link or in a slow engine that is a queue of many seconds, and the replies to forwarded commands waited behind it | The window of an excluded holder is what it confirms in a round trip and 250 ms, for snapshots too |
| A real link is shared equally by its streams, so the replies got a sixth of it | While a forwarded read is 400 ms late, the holder confirms no bytes. A quarter of each period stays the feed's |
| A range's lag restarts at zero whenever it reaches the entry that it was measured by. A command that arrived just then waited for the feed | A waiting read is forwarded once the lag shows, and remains a waiter, so it has the earlier answer. Writes go by the lag of the whole node |
| A read that found no target at its arrival never tried again | It tries at each tick of the first half of its timeout |

**Real processes.** world8 on four CPUs of a busy machine. The writes of 2 KiB rise from 600 to 1,800 a second, one site's link carries 900 with a queue of 50 ms, and a client stays there with 300 checks a second.
The cells are its failed checks from 3 to 22 s. No other request failed in any of these runs, also not at that site through the Go client or the proxy.

| Build | Failed, in percent |
|---|---|
| Before | 74, 60 |
| Without the short timeout, and with late forwarding | 76 |
| And a window from the highest recent rate | 4, 76 |
| The same, with the reads spread over all voters for more streams | 30. The added streams caused enough loss to end the leases. Not kept |
| That window and the pauses | 4, 1, 56. Each voter's highest rate was nearly that of the whole link |
| A window from the last round's rate, and the pauses (**kept**) | 25, 0, 0, 11 |

The remaining failures begin after 10 s, when the node has lost its lease and snapshots start over TCP. Voters then seem to fail, and the replies queue for a few seconds. That is not traced further.
With 60% of the CPU time that the node had needed, 3% and 0 failed before, and 0 and 0.1% with the pauses.

The small window at first also applied to a holder that is excluded for its distance. It collapsed until the estimate of the round trip had followed, and the feed fell 10 s behind (`TestExcludedNodeWithSpareBandwidthKeepsUp`).

**Tests.** `TestExcludedNodeServesClientsThatStay`, `TestExcludedNodeAnswersAReadWhoseEntryArrivesInTime`, and the scenarios `waiting-read-is-forwarded-once-the-feed-is-late` and `forwarded-read-uses-the-feed-if-that-is-sooner`.
`TestOneSlowLinkSlowsOnlyBulkWrites`, which had replaced the case "one holder" of `TestNetworkOverloadDelaysNoRead`, has its steady load of 750 again, and requires that no read fails at the slow site in both of its cases.
The original 60 ms for those reads remain an expected failure (`write-overload-of-slow-links`): only slowing all sites meets them.

**Cost.** A read that cannot be answered fails after 3.8 s instead of 1.3 s. An excluded node catches up more slowly while its clients' replies are late.
