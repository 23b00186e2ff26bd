# A change's time could precede its command

**Found by** the developers (models), who documented it as a limit, and again by the simulator's seed 735341.

**Symptom.** With a clock bound of 400 ms, a change's `time` was 401 ms before its command began. In the seed it was 95 ms early with exact clocks. A restore to a time in between includes a later write.

**Cause.** A sole node, and a leader whose interval was wider than a quarter of `lease_period`, stamped an entry with `earliest` instead of waiting for `latest`.
The seed's leader had no interval at all: its witness consists of the configured voters, and its successor was unreachable. It repeated the range's previous timestamp, which can be of any age. So did a leader just after a suspend.

**Fix.**
- A leader waits for `latest` whenever its clock is fit to schedule, also on a sole node.
- One that has just lost its interval holds its proposals until that returns, for at most a quarter of the period.
- After that it marks its entries. `changes` prints the mark, an export that would include such an entry fails, and a backup takes a snapshot of the range instead, so the times around the entry are not restorable.

An earlier attempt made every leader wait. With one of three voters down and another's clock 4.5 s slow, writes then ended as `UNCERTAIN`.
No node can tell which of the two clocks is right, and no time lies within the command in both executions unless it lasts 4.5 s.

**Tests.** `TestChangeTime*`, `TestBackupHasNoCutNearWriteOfUnknownTime` (real processes), `TestExportRefusesCutThatIncludesInexactTime`, `TestOnlyBackupReplacesInexactChangeBySnapshot`, `TestBackupFailsOnlyWhileInexactChangesKeepArriving`.
The simulator now checks every unmarked time without a tolerance. In 1,000 seeds, 122 of 57,456 changes were marked.

**Cost.** A write at a sole node takes at least twice the clock bound: with 1 ms, medians of 3.0 to 4.0 ms against 2.6 to 3.5, in three runs each on a busy machine. A backup has no restorable time from before a marked write until the run that reads it, and fails if marked writes continue for a minute.
