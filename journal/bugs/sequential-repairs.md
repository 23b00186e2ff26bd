# A damaged block was repaired one record at a time

**Found by.** An independent tester (a model) of storage.

**How it showed.** A command that read 43 damaged records took 19.8 s at a round trip of 150 ms.

**Cause.** Each read fetched only its own record, under one mutex.

**Fix.** Repairs of different records run concurrently. After a repair, the store verifies the live records within 512 KiB of it, and fetches the damaged ones 16 at a time.
A voter in another term now supplies a record too, if its checksum matches. `EIO` still stops the node and changes no file: a disk that retries a bad sector would delay every read.
A second tester (a model) showed that a repair during an election stopped the node, because every attempt named the old term. Each attempt now reads the term again (`TestRepairContinuesInNextTerm`).

A command then still waited once for each separate damaged region, and a local read has no timeout. It now declines at a damaged record, which is repaired in the background, 16 at a time.
The submitted read waits for the repairs of all its keys outside the engine, and gets `TRYAGAIN` after 3.8 s. `SCAN` and `DBSIZE` get it after 3.5 s, while their repairs continue.

The load of a write or of a waiting read, and `SCAN`, still repaired one record per round trip, and so timed out. At the first damaged record they now start the repairs of their other records.
On real processes with 100 damaged records and 2 s per fetch, `GET`, `MGET`, `WATCH`, `SCAN`, `DEL` and a transaction were answered within 3.1 to 3.9 s, before this change too.
A pipeline of 100 `EXPIRE`s took 17 to 21 s before and after it (`bulk-write-exceeds-answer-timeout`), and another write of the range ended `UNCERTAIN`. At 0.3 s per fetch that pipeline took 2.7 s before and 1.9 s after (one run each).

**Test.** `TestLoadRepairsItsRecordsConcurrently`, `TestScanOfSeparateRegionsEndsWithinAnswerTime`, `TestCommandWithBlockedLoadEndsWithinAnswerTime`, `TestReadThatWaitsForRepairsIsAnsweredOnceWithinAnswerTime`, `TestReadErrorStopsStoreWithoutMarkingItCorrupt`,
`TestRepairOfSeparateRegionsEndsWithinAnswerTime`, `TestKeyScanQueryOfBlockedStoreEndsWithinAnswerTime`, `TestFailedBackgroundRepairFailsStore`, `TestRepairOfOneBlockEndsWithinAnswerTime` and `TestRecordWithIntactChecksumIsRepairedFromAnotherTerm`.

**Cost.** One pass over the index per damaged region, in the background; not measured. All local reads of a node share the 16 repairs, so after wide damage some are refused instead of answered late.
