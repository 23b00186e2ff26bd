# `changes` had two silent gaps

**Found by** independent testers (models) of backups, of access control and of the tools.

**Symptom.** A write was never printed if its user lacked the key's pattern during one run. After a kill or a full disk, a write's only line was appended to a torn one.

**Cause.** The cursor file had no patterns, and the command ignored the end of its output file.

**Fix.** The cursor file records the patterns, and each change fails one run. The command ends a torn last line before it prints.

**Tests.** `TestChangesAndExportCommands`, `TestTornLastLineIsTerminated`.

**Cost.** An earlier release refuses the cursor file until its member `key_patterns` is removed.
