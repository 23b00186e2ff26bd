# The capture of regional data missed the traffic between nodes

**Found by** a model that extended the test. A site that had voted on hundreds of writes had the marker in only 2 packets.

**Cause.** Between sites, the nodes use UDP, whose packets are encrypted even without TLS. The test saw only the clients' traffic, and the first packets of each connection.
It also discarded the packets that it had not yet read at its end.

**Fix.** The captured clusters set `lease_transport = 'tcp'`, and any UDP packet fails the test. No leak had been hidden.

**Tests.** `TestKeyspaceDataReachesNoOtherSiteUnderFaults`, and the new `TestKeyspaceDataReachesNoFormerSite`.
