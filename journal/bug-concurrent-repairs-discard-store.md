# Concurrent repairs on a slow link discarded the store

**Found by.** Two independent testers (models), of storage and of recent changes. It was a regression of the concurrent repairs.

**How it showed.** With 12 damaged values of 1 MB and 100 Mbit/s to the voters, one `MGET`, `SCAN` or `DEL` made the node stop, and fetch its whole store again.
After a `SCAN`, the node also ran for 35 s with a failed store.

**Cause.** Sixteen fetches shared the link, and each had 3 s, after which no voter seemed to have the record. Only a later read or write reported a failure of the store.

**Fix.** At most 256 KiB of records, or one larger record, are fetched at a time. A fetch that failed beside another is repeated alone. Any failure of the store stops the node at once.
The testers' three scripts then repaired every record and the node kept running (one run each, and one with 30 values of 100 KB at 20 Mbit/s).

**One large record.** A third tester (a model) stopped a node with one record of 1 MB at 5 Mbit/s: the 3 s included the transfer, and every voter sends its copy.
Now they cover only the wait for the first bytes of a record, and the whole fetch has a minute. Four processes ran on one loopback with a rate limit, which all their traffic and the client shared:

| Timeout | 5 Mbit/s | 2 Mbit/s |
|---|---|---|
| 3 s in total | The node stopped (3 of 3 runs) | Not run |
| 3 s without a byte (rejected) | Repaired (1 run) | The node stopped (1 run) |
| 3 s to the first bytes, a minute in total | The client had the value after 9 to 10 s (3 of 3) | After 54 to 65 s (3 of 3) |

Meanwhile each `GET` got `TRYAGAIN` after 3.9 s at 5 Mbit/s and 3.9 to 4.1 s at 2 Mbit/s, measured at the client, behind a queue of 100 ms in each direction.

**Tests.** `TestRecordFetchContinuesWhileBytesArrive`, `TestRecordFetchOutlastsStalledTransfer` and `TestEmptyRepliesDoNotExtendRecordFetch` (tag `long`), `TestRepairsShareSlowLink`, `TestDamageThatScanMeetsStopsSoleVoter`.

**Cost.** Large records are repaired one at a time. A record that no voter has can take two attempts of 3 s, and the second delays other repairs.
A slow or broken transfer can delay other repairs, and a graceful stop, by up to a minute for each attempt. Every voter still sends its copy.
