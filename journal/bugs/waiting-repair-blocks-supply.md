# A voter whose own repair waited for disk space supplied no records

**Found by.** An independent tester (a model) of storage.

**How it showed.** Each of three voters had a different damaged record, and two had full disks. The third exited at the read of its record, although both others served that key (2 of 2 runs).
Every key was correct after space was freed and the node restarted.

**Cause.** The append of a repair holds `writeMutex` while it waits for space, and `findMatchingRecords` takes that mutex. The fetch times out, so the reader's store counts as corrupt.

**Fix.** `findMatchingRecords` takes `batchMutex`, which a batch holds only while it changes memory. The term and the entries then come from one state, which matters because a record of an equal term is supplied without a checksum match.
Collection moves records without that mutex, so the entry is read again after its segment, as in `Get`.

**Test.** `TestStoreSuppliesRecordsWhileAppendWaitsForFullDisk`, and `TestSuppliedRecordBelongsToRequestedTerm`, which fails without the mutex.

**Cost.** One uncontended lock per batch; not measured.
