# One diagnosis

With three voters dead, the dashboard showed 243 reads/s and faster writes than normal, and `CLUSTER INFO` said `ok`. Refused reads
counted as reads, quick refusals filled the histograms, and `status`, the page and the alerts each had their own idea of health.

`status.Node.Diagnose` is now a function of one node's status, and `admin.ListFindings` combines the nodes. Every output derives from them.

| Question | First attempt | Chosen |
|---|---|---|
| Is the cluster down? | Not built: count the voters whose admin port answers. A closed admin port would be an outage | A range is down if every holder that answers refuses it |
| Which link is slow? | The wait of the oldest write beyond the round trip. The estimate absorbs the delay, so it showed for a second | The round trip against a baseline that rises by 10 ms an hour |
| Is a round trip too long? | The last estimate. After a slow link was cut, six healthy sites still reported it | Only for a peer that still answers |
| Is a disk stalled? | Not built: the age of the log's sync. Idle nodes and non-voters have none | A one-byte sync every 5 s |
| Is a node ready without a path to a leader? | No, although it failed no command | Yes, after a lease period in which an electable majority has not replaced that leader |
| How does `PING` know? | A full status every second: 3.3 ms of the engine each time with 4,096 ranges, a tenth of an idle voter's CPU (profile, shared machine) | The pass over the ranges runs only while leases or enough voters are missing. The check then had no sample in a profile of 60 s |

Five alerts had ranges of a minute or less, which hold one sample at the default scrape interval. A `promtool` test now fires the rules at that interval.
