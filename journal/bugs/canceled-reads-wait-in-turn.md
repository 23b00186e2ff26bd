# Canceled reads of a busy Go client returned seconds late

**Found by** an independent tester (a model) of the fix for read overloads, which caused it. The tester also wrote the fix.

**Symptom.** Without a fault, 5,000 goroutines looped `Get` while 3,000 other reads a second were canceled. Those returned up to 6.3 s after their cancellation, against 0.1 s before that fix.

**Cause.** One cancellation at a time could wait for the contended mutex of the `Reader`, which gave it under 300 turns a second with 20,000 readers.

**Fix.** All waiting cancellations share one turn. On the same real nodes, the latest return took 0.06 s, and 0.18 s instead of 8.6 with 20,000 readers.

**Test.** `TestWaitingCancellationsShareOneTurnOfTheMutex` inspects the batch, so only the tester's load was seen failing first.

**Cost.** A batch allocates its lists and a channel.
