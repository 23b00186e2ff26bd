# A paused node stayed paused after it had discarded its copy

**Found by.** An independent tester (a model) of storage.

**How it showed.** The node stayed empty and `storage_paused` for 10 to 35 s (3 of 3 runs).

**Cause.** Writes and checkpoints wake the collector. A paused node has no writes, and no checkpoint is due if the log is short, so the garbage waited for the collector's tick of a minute.

**Fix.** Clearing a range wakes the collector.

**Test.** `TestClearFreesSpaceWithoutFurtherWrites`.

**Cost.** None.
