# A restore could not undo a load that had filled the disks

**Found by** an independent test of `ef148fdb`. A job had deleted 40,000 freezes and filled the disks with other keys. Three runs of `restore --overwrite` changed nothing.

**Cause.** It sent its deletions last, and stopped at the first `OOM`.

**Fix.** The deletions go first, and finish before the other writes.

**Test.** `TestRestoreDeletesBeforeItCreates`.
