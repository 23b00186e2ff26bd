# A prune that filled the location stopped the backup

**Found by** an independent test of `ef148fdb`. Its uncommitted files stayed, so `create` failed with "no space left on device", and each later `prune` filled the space again.

**Cause.** Only the next `prune` deleted them.

**Fix.** A run that fails before its commit deletes its data files. After a failed commit, whose outcome is unknown, it takes over from itself, which decides the outcome and deletes what is unreferenced.

**Test.** `TestFailedPruneLeavesNoUncommittedFile`.
