# A stale read after a pause that stops the clocks

**Found by** the developers (models), and documented as a limit.

**Symptom.** Under QEMU, four of six pauses gave one or two stale reads just after the resume.

**Cause.** The node's lease has expired for everyone else, but not by any clock that it can read.

**Why the node alone cannot fix it.** Take two executions. In the first, a node with a valid lease receives a read. In the second, the hypervisor stops it just before, with its clocks; its lease expires, a write commits, and it resumes and receives the same read before any other packet.
Memory, clocks and input are equal, so it gives the same answer. Either that is stale in the second execution, or no read is local in the first. Only a clock outside the guest separates them: the hypervisor's, or the client's.

**Fix.** [Both are now used](../machine-pauses.md). The proof still holds for a read that has neither, so docs/guarantees.md states that as an assumption.

**Tests.** `TestReadRightAfterUnreportedMachinePause` requires the stale read without a bound. The scenarios `clock-bound-*` and `TestGoClientReadsNoStaleValueAfterMachinePause` require none with one.
