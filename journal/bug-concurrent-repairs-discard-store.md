# Concurrent repairs on a slow link discarded the store

**Found by.** Two independent testers (models), of storage and of recent changes. It was a regression of the concurrent repairs.

**How it showed.** With 12 damaged values of 1 MB and 100 Mbit/s to the voters, one `MGET`, `SCAN` or `DEL` made the node stop, and fetch its whole store again.
After a `SCAN`, the node also ran for 35 s with a failed store.

**Cause.** Sixteen fetches shared the link, and each had 3 s, after which no voter seemed to have the record. Only a later read or write reported a failure of the store.

**Fix.** At most 256 KiB of records, or one larger record, are fetched at a time. A fetch that failed beside another is repeated alone. Any failure of the store stops the node at once.
The testers' three scripts then repaired every record and the node kept running (one run each, and one with 30 values of 100 KB at 20 Mbit/s).

**What remains** (`slow-link-fails-repair`). A third tester (a model) stopped a node with one record of 1 MB at 5 Mbit/s: the 3 s include the transfer, and every voter sends its copy. No fix was attempted.

**Tests.** `TestRecordFetchContinuesWhileBytesArrive` (tag `long`, expected to fail), `TestRepairsShareSlowLink`, `TestDamageThatScanMeetsStopsSoleVoter`.

**Cost.** Large records are repaired one at a time. A record that no voter has can take two attempts of 3 s, and the second delays other repairs.
