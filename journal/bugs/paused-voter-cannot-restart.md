# A paused voter failed at its sixth restart

**Found by.** An independent tester (a model) of the fixes for paused nodes.

**How it showed.** With 5 MiB available, five restarts worked. Each later start ended with `no space left on device`.

**Cause.** Each start adds a short segment to the Raft log, which counts as a whole one. The sixth therefore copied 8 MiB of live entries, which a paused voter cannot compact.

**Fix.** A start copies entries only if they and one more segment fit. The tester's ten restarts then succeeded (one run).

**Test.** `TestStartRelocatesEntriesOnlyWithSpace`.

**Cost.** The log keeps one more small file for each start until the disk has room.
