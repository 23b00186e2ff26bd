# A full disk stopped a node, or paused a voter until its restart

**Found by.** An earlier run of the capacity tests; see capacity.md.

**How it showed.** A node exited with `ENOSPC` if another process filled its disk between two measurements. A paused voter stayed paused although its disk had room again.

**Cause.** Every failed write was final. The paused voter went on queueing appends, which then needed more room than was freed.

**Fix.** The node repeats a creation or a write that fails with `ENOSPC` while the disk is full. A failed sync still stops the node.
A paused voter takes no appends, and hands over its leaderships.

**Test.** `TestWriteWaitsAfterAnotherProcessFillsDisk` and `TestPausedVoterQueuesNoAppends`.

**Cost.** A paused voter stops counting for the majority at once.
