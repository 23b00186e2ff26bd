# Pipelined transactions with `WATCH` time out at a distant site

**Found by** an independent tester (a model) of bulk loads and abandoned writes.

**Symptom.** With round trips of 300 to 340 ms and no fault, 9 or 10 of 12 pipelined transactions that each `WATCH` a key just written are refused. At 15a9483 a node refused them too, but the proxy did not.

**Cause,** by reading. Each `WATCH` waits for the write before it, and all commands of one input share 4 s.

**No attempt.** Restarting the timeout after such a wait [loses writes](write-outlives-its-pipeline.md).

**Test.** `TestWaitOfAPipelinedWatchLeavesALaterWriteItsTimeout` is the expected failure, at a node.

**This is now the contract** of [one deadline for each write](../write-deadline.md).
