# Reads, SCAN and DBSIZE failed while another node of the site was down

**Found by** independent testers (models) of the core and of recorded histories, at 15a9483.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one copy, every `SCAN` and `DBSIZE` got `TRYAGAIN` | Only the site's holders were asked | The voters are asked next | `TestScanCoversRangesOfStoppedNeighbor` |
| With `lease_period = 8s`, reads timed out at a holder that had crashed 20 s earlier | An unused peer was forgotten, and a newly watched one counted as live for 0.6 periods | A failed neighbor stays watched, and a new one gets only the silence timeout | The simulator's `holder-crashed-long-ago` |

**Cost:** those scans cross the WAN. A node keeps sending lease requests to a failed neighbor until it returns or is removed.
