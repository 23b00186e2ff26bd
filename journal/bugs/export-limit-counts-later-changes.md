# An export's memory limit counted changes after its cut

**Found by** an independent tester (a model) of the tools, from the code. It was not reproduced at full size.

**Symptom.** An export fails with `over 1073741824 bytes were written` if that much arrives while it waits for its deadlines to settle, which can take 15 s.

**Cause.** Since cut-omits-renewed-keys.md it keeps the changes after its time, because a renewal can add them to the cut.

**Fix.** At the limit it discards those. If a renewal then needs them, it reads the changes again, and knows the end of the cut in each range. An overwritten record no longer counts either.

**Test.** `TestChangesAfterCutDoNotCountTowardExportLimit`, with a limit of 10,000 bytes.

**Cost.** A second read of the changes, only where the export failed before.
