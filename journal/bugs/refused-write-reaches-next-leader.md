# A refused write took effect after a change of leader

**Found by** an independent test of the [write sequences](../write-sequences.md), before their release.

**Symptom.** 400 connections pipelined increments of one hash tag while voters were paused and killed. In one run of 1.3 million increments, dozens of counters ended higher than their successful and uncertain increments together.

**Cause.** A leader that refuses a waiting write of a sequence tells its origin at once, and keeps the proposal in its queue until it has appended the refusal.
If its term ended first, it passed that queue to the next leader, as it does with all proposals. The refusal is no part of the message, so the next leader ran the write.

**Fix.** The end of a term drops those proposals. An origin that still waits for one resends it to the next leader anyway.

**Test.** `TestRefusedWriteOfASequenceDoesNotReachTheNextLeader`, with the mutation `r5-refused-proposal-is-relayed`.

**Cost.** None.
