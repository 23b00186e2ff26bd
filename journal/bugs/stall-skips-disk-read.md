# A read timed out without trying the disk after a stall

**Found by** a model's review of `TestReadsFromAStalledDiskTimeOut`, which could hang.

**Cause.** If the process stalled between the start of the timer and the `select` for a thread, both cases were ready. Half of such reads got `TRYAGAIN` without a call of the store, which the test awaited.

**Fix.** The read takes an available thread before it considers the timer.

**Test.** With a sleep of 300 ms at that place, the test hung before, and now passes 10 of 10 runs.
