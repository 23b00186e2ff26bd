# A copy of a running voter's directory can fail (open)

**Found by** an independent tester (a model).

**Symptom.** Under 50 writes a second, `cp -a` missed `stamp.new` in 3 of 3,015 runs (0 of 3,126 at 15a9483), and `tar` warned of the stamps. The documented copies, of a stopped node or an atomic snapshot, are not affected.

**Cause.** [Restore detection](restored-directory-passes-for-original.md) gives each stamp file a new inode up to ten times a second. `cp` fails if a listed name vanishes, and also if a name changes its inode between `stat` and `open`.

**Tried.** A prototype outside the product renewed one file about every millisecond, on ext4 with coreutils 9.1.

| Renewal | Of 3,000 runs of `cp -a`: name vanished | File was replaced | Other drawback |
|---|---|---|---|
| Create `stamp.new` and rename it (kept) | 40 | 4 | |
| `O_TMPFILE`, link and rename | 20 | 1 | Only on Linux |
| Exchange two permanent files | 0 | 8 | The inodes repeat, so every second backup would match |
| Create the file outside the copied directory | 0 | 3 | A node owns no other directory on that file system |

Each form changes the inode of a name, which is what reveals a restore and what `cp` refuses. None was kept.

**Test.** `TestCopySucceedsDuringStampRenewal` (expected to fail; it did in 20 of 20 runs).

**Cost.** None: the product is unchanged.
