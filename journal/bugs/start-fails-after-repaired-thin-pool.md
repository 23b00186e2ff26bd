# Starts failed after the repair of a full thin pool

**Found by** an independent test of `ef148fdb`. One start failed for each file whose writeback error no process had seen.

**Cause.** Only `EIO` counted as the report of an earlier writeback, and a thin pool reports `ENOSPC`.

**Fix.** `disk.IsWritebackError` also accepts `ENOSPC` and `EDQUOT`. The pages are evicted as before, so the node reads what the disk has.

**Test.** `TestEarlierWritebackErrorDoesNotFailOpen`.
