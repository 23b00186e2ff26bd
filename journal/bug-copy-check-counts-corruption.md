# The simulator's copy check blamed a voter for a corrupt copy

**Found by** the simulator, with seed 928338.

**Symptom.** `too-few-copies`: of three voters, only voter 1 could rebuild index 15 of a range.

**Cause.** The check was wrong. The simulator had corrupted the copy of voter 2. Voters 1 and 2 committed index 15, which voter 3 had not yet synced, and voter 2 then discarded its copy because its digest at index 14 differed.
That copy could not have given the right state since the corruption, so the discard lost nothing. The check counted a lost disk as a tolerated failure, but not a corrupt one.

**Fix.** The corrupted copy counts as a failed disk, for that node and range only, until it has been fetched again.

**Test.** `TestCorruptCopyCountsAsAFailedDiskUntilItIsRepaired`, which also shows that the check applies again after the repair.
