# Sites with different keyspaces shared a cursor tag

**Found by** an independent test of `ef148fdb` by reading, and then reproduced.

**Symptom.** One site served keyspace 1, and another keyspace 17. The first accepted the second's cursor, and ended the scan after 10 of 100 keys, without any of its own 100.

**Cause.** The tag was the bit mask of the keyspaces modulo 2^16 - 1, which is equal for IDs that differ by 16.

**Fix.** The tag is the remainder of the mask by the polynomial of CRC-16/DNP. It is unchanged, and unique, for IDs below 16. Other sets have different tags if they differ in at most 5 keyspaces.

**Test.** `TestSiteScanTagDistinguishesKeyspaces`.

**Cost.** A scan that covers a keyspace with an ID from 16 on must restart if it moves between nodes of the two releases.

**What remained,** until [the cursor got the whole mask](scan-cursor-crc-collided.md). About one in 30,000 other pairs of sets still collides. An exact tag needs 32 bits. Cursors must stay below 2^53, so that would leave 7 bits for the position within a range, and a page would have at least 1/128 of its keys.
