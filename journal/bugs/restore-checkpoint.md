# A restore's checkpoint was missing, stale or incomplete

**Found by** independent testers (models) of backups and of the tools.

**Symptom.** A refused restore's file made the next one restore 0 of 1,000 keys. A repeated restore mixed two times. Without `--checkpoint-file`, a repeat undid the writes that the first run had promised to keep.

**Cause.** The file was optional, had only the start cursor, and outlived a refusal.

**Fix.** It records the time, the pattern and the backup's cluster, and a run with others is refused. A first run that is refused deletes it. Without the flag it is in the user's cache directory.

The first version continued from the default file silently. A tester showed that a new restore after an interrupted one then wrote the old time, with status 0. A run with neither `--time` nor the flag now succeeds only if continuing and beginning anew give the same result.
Another tester showed that it also deleted the file after an outage, and that a refused run replaced the default file of another restore. Refusals now have their own error type, and such a run takes the file only just before its first write.

**Tests.** `TestRestoreContinuesOnlyAnInterruptedRunWithItsSelection`.

**Cost.** A file of an earlier release needs `--time`. The default file does not follow the operator to another machine or container.

**A run beside another restore's file** recorded no start until its first write, although it had printed one. Its repetition then undid the writes made in between. It now uses a second file, which any restore's first write removes
(`TestRestoreBesideAnotherOneKeepsItsStartBeforeItWrites`).

That file was first found by the requested time, and only beside the other restore's. An independent tester (a model) showed that the advised repetition with `--time` missed it, and undid a later freeze.
A run now compares its selection with every such file (`TestPendingStartIsFoundByRecordedTimeAndWithoutOtherCheckpoint`).

**A run without `--time` that failed before it read the backup** recorded no time, and a later run with any `--time` continued it. An independent tester (a model) suspected that. On real processes, the later run skipped
the key that it was meant to repair, with a warning and status 0. It is now another restore: it has its own start, or with `--checkpoint-file` is refused (`TestRestoreWithTimeDoesNotContinueOneThatRecordedNoTime`).
