# Reads beyond the capacity collapse the Go client

**Found by** the overload matrix (`scripts/overload/run-matrix.sh`), with the generator on two CPUs and each node on one.

**Symptom.** One run of each cell, in percent of its capacity:

| Reads | Offered | Goodput | Failed probes of other keys | Goodput through the proxy, at 300% |
|---|---|---|---|---|
| Many keys | 261 | 8 | 261 | 100 |
| One key | 123 | 5 | 149 | 100 |
| Scripts, many keys | 243 | 1 | 349 | 102 |
| Scripts, one key | 151 | 1 | 401 | 60 |

**Cause.** Not traced. Two are probable. A pool sends its queue in order, so each read leaves it with almost no time left. And the client's process was itself saturated, since it offered under 300%:
each queued read holds a goroutine and is checked for hedges, for up to 4 s. The proxy stops reading its input instead.
The [pool for reads that must not wait](waiting-reads-exhaust-connections.md) is not the cause, but may add to it. In two runs each on many keys, goodput was 3 and 4% with it, and 14 and 8% without. The failed checks were 88 and 206, against 380 and 446.

**Not fixed.** Sending the newest read first would address only the first cause. Refusing new reads behind an old queue would address both, but must not fail the reads that follow a stall. Neither was built.

**Test.** `TestFreeLinkSkipsReadThatCannotBeAnsweredInTime` is expected to fail. It shows the order of the queue, not the collapse.
