# A corrupt store blocked its own replacement

**Found by.** An independent tester (a model) of storage.

**How it showed.** On a disk of the documented size, `store.corrupt` left no room for the data. If `store` was a mount point the start failed, and if it was a symbolic link the new store was on another disk.

**Cause.** The directory was always renamed and kept.

**Fix.** The files of a mount point or a link move to a subdirectory. They are deleted if the data does not fit beside them, after a voter has verified that two others have its writes. The first version required only one, and a second tester (a model) made it delete the last intact copies of a record. A node that pauses for disk space repeats the check.

**Test.** `TestMoveAsideKeepsSymbolicLink` and `TestCorruptStoreIsDeletedOnlyWithoutFreeSpace`.

**Cost.** On a small disk the damaged files cannot be examined.
