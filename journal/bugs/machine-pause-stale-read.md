# Open: a stale read after a pause that stops the clocks

**Found by** the developers (models), and documented as a limit.

**Symptom.** Under QEMU, four of six pauses gave one or two stale reads just after the resume.

**Cause.** The node's lease has expired for everyone else, but not by any clock that it can read.

**Why no fix exists.** Take two executions. In the first, a node with a valid lease receives a read. In the second, the hypervisor stops it just before, with its clocks; its lease expires, a write commits, and it resumes and receives the same read before any other packet.
Memory, clocks and input are equal, so it gives the same answer. Either that is stale in the second execution, or no read is local in the first. Only a signal from the hypervisor separates them, and `/dev/vmclock0` is used where it exists.
A clock device that follows the host, such as `ptp_kvm`, could be another signal, at a system call for each read. That is untried, and a guest need not have one.

**Tests.** `TestReadRightAfterUnreportedMachinePause` is expected to fail.

**Cost.** None.
