# Clients exceeded a node's memory and file descriptors

**Found by** independent testers (models) of the store and of overload.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Clients that did not read failed every transaction of another | Each could queue 64 KiB unchecked, and a full budget refused even 19 bytes | Each connection may always hold 16 KiB, and batches are 4 KiB while the budget is over half used | `TestSmallCommandsSucceedWhileOthersHoldAllMemory` |
| 1,500 concurrent reads of 1 MiB took 670 MiB under a limit of 256 MiB | Each connection kept 2 MiB of uncounted buffers while it yielded the processor | They are counted meanwhile, or dropped | `TestConnectionKeepsNoLargeBufferAboveHalfTheMemoryLimit` |
| The same, at up to 683 MiB, when a second tester repeated it after that fix | Hundreds of readers waited for the garbage collector, each inside its own large allocation | One reader at a time allocates a buffer of 64 KiB or more. Six runs then peaked at 138 to 161 MiB | `TestLargeReadWaitsForAllocationOfAnother` |
| Concurrent `DBSIZE` commands used up the file descriptors, and the node exited | Each opened connections to other nodes without a bound | A semaphore bounds them | `TestConcurrentKeyCountsOpenFewConnections` |

**Cost.** Smaller batches and queued `DBSIZE` commands under such load. Speed is not measured.
