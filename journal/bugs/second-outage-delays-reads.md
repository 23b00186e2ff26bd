# A second outage of one voter delayed reads at every site

**Found by** an independent test of `ef148fdb`. A voter was cut off for 0.5 s, and again 0.9 s later. Reads of scheduled keys then took over 300 ms at untouched sites, against a limit of 150.

**Cause.** Voters do not postpone from 1 to 2 s after a voter's failure, so that two overlapping faults keep the bound on a write's stall. That also applied after the first fault had ended.

**Fix.** If only one voter has failed, and it has been back for a round trip, its next failure starts a new failover.

**Test.** `TestReadsThroughASecondOutageOfOneVoter` had slowest reads of 234 to 355 ms in five seeds. It also checks the bound on writes.
