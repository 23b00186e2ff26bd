# A voter whose own repair waits for disk space supplies no records (open)

**Found by.** An independent tester (a model) of storage.

**How it showed.** Each of three voters had a different damaged record, and two had full disks. The third exited at the read of its record, although both others served that key (2 of 2 runs).
Every key was correct after space was freed and the node restarted.

**Cause.** The append of a repair holds `writeMutex` while it waits for space, and `findMatchingRecords` takes that mutex. The fetch times out, so the reader's store counts as corrupt.

**Design.** No fix has been attempted. `findMatchingRecords` could read under `cache.mutex`, as `findIndexOfRecord` does. It must then get the applied position, the entries and their segments from one state of the range:
a record is supplied without a checksum match if the terms are equal, so an entry of another history with this term would be a wrong value. Publish the applied position under that mutex, after the batch's entries.
Alternatively, a repair could check for space before it takes `writeMutex`, which leaves only the appends that meet a disk that has just filled.

**Test.** `TestStoreSuppliesRecordsWhileAppendWaitsForFullDisk`, marked `waiting-repair-blocks-supply`.
