# A stalled disk left reads unanswered, and stopped the process

**Found by** an independent test of ef148fdb.

**Symptom.** While a node's block device stalled for 10 s, a `GET` that missed the caches got no answer. With 300 of them, neither did `PING`, a `GET` of a cached key, or `/status`.

**Cause.** A connection read the store itself, without a timeout. And `preadv2` with `RWF_NOWAIT` and `fadvise` were raw system calls. Both queue a disk read, which blocks while the device's queue is full, and a raw call keeps its processor.

**Fix.** A raw read follows only a probe that has found the pages resident. Reads from the disk, with their prefetches, run in a bounded number of other goroutines, and the command waits until its deadline ([the design](../stalled-disk-reads.md)).

**Test.** `TestCachedReadStartsNoDiskRead`, `TestOnlyABlockingReadStartsPrefetches`, `TestReadsFromAStalledDiskTimeOut` and `TestDiskReaderBoundsItsThreadsAndRecovers`.

**Cost.** One more system call for a read from the page cache, and a goroutine for a read from the disk or of 64 KiB or more. A hit of the record cache costs the same.
