# A node kept forwarding a busy range to a peer that refused every write

**Found by** an independent test of ef148fdb.

**Symptom.** After `keyspace set`, after `node drain` of a voter, or with the nearest voter cut off from the others, every write of a busy range at a forwarding node got `LOADING` or `CLUSTERDOWN`, still 20 to 30 s later.

**Cause.** A write follows the path of those in progress, and clients that retry always have one in progress. The path changed only if its target was silent, had restarted or was stopping.

**Fix.** After such a refusal, the peer gets no new forward. Once it has answered the earlier ones, the writes take another path, and it is the last choice for a lease period.
That alone left 16 to 19 errors in the two cases without a fault. So a refused write is now repeated once on the new path, unless a later write has taken effect. Those cases then had no error, in one run each.

**Test.** The scenario `busy-range-leaves-refusing-voter`, with two mutations.

**Cost.** The range's writes wait one round trip to the peer, and up to a tick, when the path changes.
