# Excess writes starved the engine of their own node

**Found by** the matrix of scripts/overload, at 63641780.

**Symptom.** Three voters had one CPU each, and 512 connections sent one of them three times the capacity. With increments of one key, no write succeeded from the sixth second on,
104,000 ended `UNCERTAIN`, and 293 of 400 checks and 298 of 400 freezes of other keys failed at that node.

**Causes.**

1. An excess write passed the connection's order, the engine's queue and a window before it was refused. That saturated the node, so input waited for 3 s, and the writes that started had no time left.
2. Every connection with a backlog was runnable, so the engine got one turn for each round of hundreds of inputs.
3. Each call into an idle engine started an empty goroutine to wake the poller. On a busy processor, up to 4,871 of them overflowed into the runtime's global queue, which it then serves once in 61 turns.

**Fix.** The event loop refuses a write if a like one was just refused, or if it has waited for saturated CPUs ([design](../request-matrix.md#early-refusals)).
Connections with a backlog wait for a token to become runnable, and at most one goroutine wakes the poller.

**Tests.** `TestOverdueWriteRefusesOnlyLikeWritesEarly`, `TestLastingSaturationRefusesWritesThatWaitedForACPU`, `TestExcessWritesAreRefusedWithoutSubmission`,
`TestConnectionsWithABacklogTakeTurnsWithOtherGoroutines` and `TestCallsOnABusyProcessorDoNotFillItsRunQueue`.

**Cost.** A backlog that saturates a node for over 500 ms now loses the writes that have waited 250 ms, where they had 3 s. In a flood of conditional writes, a renewal in the same slot or range can be refused with them.

**A regression of the fix.** In the scenario `flood`, clients with one write on each connection then lost 1,100 to 2,000 of 14,000 writes. Saturation refused them like the flood, and the flood's connections,
whose refused writes were no longer in progress, looked unpipelined. Saturation now refuses only pipelined or large writes, and such a refusal keeps its connection pipelined for 500 ms (`TestConnectionStaysPipelinedAfterAnEarlyRefusal`).
The first change alone lost 603 and 3,472 writes, and both lost 0 and 317. On the same busy machine 63641780 lost 0 to 1,102 in four runs.
