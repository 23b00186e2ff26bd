# On contended CPUs, a partition delays the detection of the next crash

**Found by** an independent tester (a model) of the core.

**Symptom.** Three voters shared their CPUs with busy loops. One was cut off for 3.5 s, and 4 s after its return another was killed. About 10 writes got `UNCERTAIN` after 3.9 s (B5, G11),
in 8 of 11 runs, and in 0 of 11 without the partition. 15a9483 failed 2 of 2.

**Cause.** While most voters are congested, `getTimeoutBounds` allows timeouts of two lease periods, which prevents election storms ([overload.md](../overload.md)).
`recordEcho` then takes the partition for a delay, and the voter that was cut off keeps that timeout for every peer for seven periods.

**Fix.** Under congestion, the upper bound is a quarter period plus what load explains: twice the queueing delay of the peer's last reply, and the pauses that it reports.
A partition raises neither. Stalls of links are thus outages, as they are without congestion.

**Earlier attempts.** Two changes of `recordEcho` were built, and run in the simulator with one seed. Both pass five existing tests of saturated voters, but fail more writes if silences recur.
To show that, every node of `world8` had a scheduling delay of 50 ms, and the messages of two voters stalled in turn, 12 times with gaps of 1 s, under 50 writes a second.

| Under congestion, a silence above a quarter period | Slowest write after the crash | Stalls of 2 s: failed writes, elections | Stalls of 3 s: failed writes, elections |
|---|---|---|---|
| Counts in full | 3.84 s | 9, 15 | 19, 133 |
| Does not count if the peer had timed out | 0.47 s | 134, 15 | 184, 15 |
| Counts up to twice the current timeout | 1.20 s | 18, 15 | 42, 154 |

The first removes the adaptation. By calculation, the second needs three false alarms instead of one to reach the longest timeout. Neither was run under a real overload, so neither is known to prevent the storms.

**Test.** `TestEarlierPartitionDelaysNoFailoverOnContendedCPUs`. Its slowest write takes 0.47 s, and 0.54 s without the partition.
