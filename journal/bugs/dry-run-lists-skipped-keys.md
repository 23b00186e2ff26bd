# The dry run of a resumed restore listed keys that the real run skips

**Found by** an independent tester (a model) of the tools, and repeated on real processes.

**Symptom.** After an interrupted restore and further writes, `--dry-run` counted 20 to create, 158 to replace and 10 to delete. The real run replaced 128 and skipped 60.

**Cause.** The dry run ignored the fence. The fence also follows only deletions, because the leader detects other writes in `SETIFUNCHANGED`.

**Fix.** Such a dry run follows all writes from the recorded start to its own, and lists those keys as `skip`. In the same scenario both runs then had equal counts and the same 60 `skip` lines.
The dry run of a new restore is unchanged: its real run has a later start, and undoes the writes before that.

A tester (a model) of that fix found that, after the backup had advanced, the dry run listed keys as `skip` for a run that is refused. It is now refused too (`TestRestoreContinuesOnlyAnInterruptedRunWithItsSelection`).

**Tests.** `TestDryRunOfResumedRestoreMatchesRealRun`, `TestDryRunOfNewRestoreListsConcurrentWrite`.

**Cost.** That dry run receives the values of all matching writes since the start, and keeps 16 bytes a key in a temporary file.
