# Keys with one hash prefix made every checkpoint unreadable

**Found by.** An independent tester (a model) of storage.

**How it showed.** After 1.06 million chosen keys and a restart, all voters discarded their stores.

**Cause.** Such keys share a page of the index. The checkpoint wrote a page as one record, and the reader refused records above 32 MiB. The reader also bounded the directory's depth by the number of pages, which the writer did not.

**Fix.** A larger page is written as several records, and the reader accepts the single large record of earlier releases. The index respects the reader's bound on the depth.

**Test.** `TestCheckpointOfKeysWithOneHashPrefix` (tag `long`).

**Cost.** Earlier releases cannot read such a page, as before.
