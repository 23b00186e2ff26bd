# A damaged block was repaired one record at a time

**Found by.** An independent tester (a model) of storage.

**How it showed.** A command that read 43 damaged records took 19.8 s at a round trip of 150 ms.

**Cause.** Each read fetched only its own record, under one mutex.

**Fix.** Repairs of different records run concurrently. After a repair, the store verifies the live records within 512 KiB of it, and fetches the damaged ones 16 at a time.
A voter in another term now supplies a record too, if its checksum matches. `EIO` still stops the node and changes no file: a disk that retries a bad sector would delay every read.
A second tester (a model) showed that a repair during an election stopped the node, because every attempt named the old term. Each attempt now reads the term again (`TestRepairContinuesInNextTerm`).

A command then still waited once for each separate damaged region, and a local read has no timeout. It now declines at a damaged record, which is repaired in the background, 16 at a time.
The submitted read waits for the repairs of all its keys outside the engine, and gets `TRYAGAIN` after 3.8 s. `SCAN` and `DBSIZE` get it after 3.5 s, while their repairs continue.

**Test.** `TestRepairOfSeparateRegionsEndsWithinAnswerTime`, `TestKeyspaceQueryOfBlockedStoreEndsWithinAnswerTime`, `TestFailedBackgroundRepairFailsStore`, `TestRepairOfOneBlockEndsWithinAnswerTime` and `TestRecordWithIntactChecksumIsRepairedFromAnotherTerm`.

**Cost.** One pass over the index per damaged region, in the background; not measured. All local reads of a node share the 16 repairs, so after wide damage some are refused instead of answered late.
