# Writes waited for dials to a paused node

**Found by** an independent test of the [budget for dials](../retry-budget.md#dials), before its release.

**Symptom.** One of a site's two nodes was paused during a burst of 324 writes through the proxy. 154 got `TRYAGAIN` after 4 s without having been sent. `ef148fdb` moved all its unsent writes to the other node after 2 s.

**Cause.** Two dials ran at a time, and each had its own timeout. The others waited for them, although the node had long been marked as down.

**Fix.** The wait and the dial end together once one dial's timeout has passed and the node is down. The links of the Go client's watched transactions follow the same rule.

**Test.** `TestWriteThatWaitsToDialLeavesANodeThatIsDown`.

**Cost.** One timer for each such dial.
