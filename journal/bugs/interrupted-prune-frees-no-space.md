# After an interrupted prune, no later one deleted the old files

**Found by** an independent test of `ef148fdb`. The next `prune` exited with status 0, and 32 MB of pruned values stayed for as long as `backup create --follow` ran.

**Cause.** Only the interrupted run knew which files it had replaced. A later one cannot delete every unreferenced file, because a follower may be about to commit some.

**Fix.** Pages are deleted last. A run takes each page that the catalog lacks, and deletes the unreferenced files of its committed segments.
A list in the manifest was rejected: a follower rewrites the manifest every second, and one of an earlier release would drop the list.

**Test.** `TestPruneFinishesTheDeletionsOfAnInterruptedOne` interrupts after every number of deletions.
