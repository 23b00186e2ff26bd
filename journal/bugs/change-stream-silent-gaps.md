# `changes` had two silent gaps

**Found by** independent testers (models) of backups, of access control and of the tools.

**Symptom.** A write was never printed if its user lacked the key's pattern during one run. After a kill or a full disk, a write's only line was appended to a torn one.

**Cause.** The cursor file had no patterns, and the command ignored the end of its output file.

**Fix.** The cursor file records the patterns, and each change fails one run. The command ends a torn last line before it prints.

**Tests.** `TestChangesAndExportCommands`, `TestTornLastLineIsTerminated`.

**Cost.** None. The first version added a member `key_patterns`, which 15a9483 refuses. The member is now named `SITE` and precedes `site`: that release ignores case and keeps the last one (`TestEarlierReleaseReadsCursorFile`).
A second file would not follow a copy of the cursor.
