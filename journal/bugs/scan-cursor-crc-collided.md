# The CRC of two sets of keyspaces could be equal

**Found by** the author of the [previous fix](scan-cursor-tags-collided.md), by reading.

**Symptom.** With 16 or more regional keyspaces, about one in 30,000 pairs of sites accepted each other's `SCAN` cursor, and the scan then omitted keys.

**Cause.** The cursor had a hash of 16 bits for a set of 32 bits.

**Fix.** Such a cursor has the whole mask. The previous estimate left 7 bits within a range, because it counted 14 bits for the range. But the mask already names the keyspaces, so the remaining 20 bits
only have to divide those of the set. Two bits mark the form, in a combination that no other tag has. Sets of IDs below 16 keep their released cursors, and a scan of one keyspace keeps its precision.

**Tests.** `TestSiteRefusesCursorOfOtherKeyspaces` failed before. `TestCursorIdentifiesKeyspacesAndBucket` replaces `TestSiteScanTagDistinguishesKeyspaces`, and adds random sets.

**Cost.** A page of such a scan has at least 1/524,288 of the global keyspace, which is 570 of 300 million keys. For a regional one, it is that times the number of scanned regional keyspaces, rounded up to a power of two.
