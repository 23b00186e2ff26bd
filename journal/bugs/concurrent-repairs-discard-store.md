# Concurrent repairs on a slow link discarded the store

**Found by.** Two independent testers (models), of storage and of recent changes. It was a regression of the concurrent repairs.

**How it showed.** With 12 damaged values of 1 MB and 100 Mbit/s to the voters, one `MGET`, `SCAN` or `DEL` made the node stop, and fetch its whole store again.
After a `SCAN`, the node also ran for 35 s with a failed store.

**Cause.** Sixteen fetches shared the link, and each had 3 s, after which no voter seemed to have the record. Only a later read or write reported a failure of the store.

**Fix.** At most 256 KiB of records, or one larger record, are fetched at a time. A fetch that failed beside another is repeated alone. Any failure of the store stops the node at once.
The testers' three scripts then repaired every record and the node kept running (one run each, and one with 30 values of 100 KB at 20 Mbit/s).

**One large record.** A third tester (a model) stopped a node with one record of 1 MB at 5 Mbit/s: the 3 s included the transfer, and every voter sends its copy.
In an attempt (62b71a8) they covered only the wait for the first bytes of a record, and the whole fetch had a minute. Four processes ran on one loopback with a rate limit, which all their traffic and the client shared:

| Timeout | 5 Mbit/s | 2 Mbit/s |
|---|---|---|
| 3 s in total | The node stopped (3 of 3 runs) | Not run |
| 3 s without a byte (rejected) | Repaired (1 run) | The node stopped (1 run) |
| 3 s to the first bytes, a minute in total | The client had the value after 9 to 10 s (3 of 3) | After 54 to 65 s (3 of 3) |

Meanwhile each `GET` got `TRYAGAIN` after 3.9 s at 5 Mbit/s and 3.9 to 4.1 s at 2 Mbit/s, measured at the client, behind a queue of 100 ms in each direction.
It was undone. A tester (a model) had 40 clients write the damaged key conditionally, which blocked the leader's 32 read workers. Writes of intact keys at other nodes then got `UNCERTAIN` for the 20 s of the fetch (2 of 2 runs), against no error when the node stops.
A graceful stop also took 65 s.

**Its fix** has three parts. Only the start of a reply and its pauses have timeouts. A voter that searches `store.corrupt`, which takes minutes at 300 GB, sends white space meanwhile.
A load that meets a damaged record leaves the read workers for a serial queue of its own. A stop interrupts the fetch, and that does not mark the store as corrupt.
The runs at 5 and 2 Mbit/s were not repeated.

**Tests.** `TestRecordFetchContinuesWhileBytesArrive` and its neighbors (tag `long`), `TestPendingRepairDelaysNoLoadOfIntactKeys`, `TestInterruptedRepairLeavesStoreUsable`, `TestRepairsShareSlowLink`, `TestDamageThatScanMeetsStopsSoleVoter`.

**Cost.** Large records are repaired one at a time. A record that no voter has can take two attempts of 3 s, and the second delays other repairs.
Every voter still sends its copy. A conditional write of the damaged key still delays the later writes of its slot, and of its origin in that range, until its deadline.
