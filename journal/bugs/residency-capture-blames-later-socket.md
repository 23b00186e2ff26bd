# The capture of regional data attributed a packet to a later connection

**Found by** CI: `TestKeyspaceDataReachesNoFormerSite` counted one packet from paris, which was never a member, to london, which was one.

**Cause.** The capture searched `/proc` once for each new socket, and so fell behind. The packet held an entry of 16:36:50.136, just before london was killed.
It was inspected at 16:37:04, when the nodes had connected to london again after its second restart. A connection from paris then had the same two ports, and the search overwrote the owner.
The lag could also hide a leak, because the sender of a closed connection counted as a client.

With only 401 ephemeral ports in the test's network namespace, 3 of 3 runs failed in the same way, with up to 143 packets attributed to a site outside the keyspace.

**Fix.** One search serves all new sockets, and the capture empties its queue before and after it. The result applies only to endpoints without a SYN in between.
With the same 401 ports, 3 of 3 runs pass, and the members are credited with more packets than before. The assertions are unchanged.
