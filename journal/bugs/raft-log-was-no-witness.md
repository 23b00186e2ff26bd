# A restored voter lost writes that a rebooted voter's log had

**Found by** an independent tester (a model) of recovery.

**Symptom.** One voter was restored with its runtime directory, and another had lost power. 200 of 200 freezes were lost although the second answered. If it returned later, it stopped only itself.

**Cause.** A voter reported the position of its store, which is synced every 10 s, and not that of its Raft log. The feed then extended its copy with the new history.

**Fix.** Answers and subscriptions report the committed position of the Raft log. The stored commit index lags too, so an intact voter that finds no leader votes for no log below the highest one. Only its first recovery requires that: the entries may be uncommitted, and their voter may never start.

**Tests.** The scenarios `restored-machine-meets-*-of-rebooted-voter` and `rebooted-voter-returns-with-lost-writes`, with the mutations `r6-only-store-is-reporter` and `r6-unconfirmed-entries-not-required`.

**Cost.** If the voter with the highest log fails between that start and the election, the restarted voter is of no use for five lease periods.
