# A read of a damaged record got no reply on a full disk

**Found by** an independent tester (a model) of storage.

**Symptom.** Another file had filled the disk. `GET` of a damaged record had no reply after 30 s.

**Cause.** The read appended the fetched copy itself, and an append waits for space while it holds the store's write lock.

**Fix.** The fetch takes no write lock, and the read waits 500 ms at most for the append. While one is overdue, reads only fetch. The collector still waits for its append.

**Tests.** `TestReadOfDamagedRecordDoesNotWaitForFullDisk`, `TestCollectionStoresRecordThatAReadOnlyFetched`.

**Cost.** While an append is overdue, a read does not store the record that it fetches. Not measured.
