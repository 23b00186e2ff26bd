# Deletion that keeps pace with creation

One range accepted over 5,400 expiring keys a second, and deleted 1,550 ([the bug](bugs/expired-keys-fill-index.md)). There were four limits.

| Limit | Change | Alone |
|---|---|---|
| One scan's deletions in flight for each range | A scan skips the keys of the deletions in progress | Not measured apart from the next |
| 10,000 keys a second for each leader, and 1,024 for each scan of a range | Both rise by the rate at which the leader writes expiring keys. Refused deletions are not charged | With the first: after 4 s at 16,000 keys a second, a test cluster stores under 16,000 keys instead of 51,185 |
| No deletion while a waiting write might renew a key, which is always in an overload | Once that has lasted longer than one write can, scans take only the keys that expired over 4.8 s ago | Found by reading; tested in one process only |
| Tombstones were purged once a minute, and never within 50 s | A purge also starts when deletions have used an eighth of the free index, and takes recent tombstones if they exceed three quarters of it | 500 deletions a second no longer fill an index of 10,000 entries, which they did in 20 s |

With all four, the original case stores 170,000 keys instead of 930,000, and its index stays at 0.48 of its limit (one run of 230 s, with the client of `ef148fdb`).

## Rejected by argument

- **No limit on deletions.** The limit keeps a [mass expiry](mass-expiry.md) from delaying reads. A rate that follows the creation adds work only in proportion to writes that admission has accepted.
- **A cursor for each range.** The index is in hash order, so a cursor would need a new method of the store. Skipping rereads each key a few times, probably from the cache.
- **No tombstone for an expired key.** A replica that has missed the deletion could then not catch up from a delta, and replicas compare digests.
- **Refusing expiring writes while a backlog exists.** A mass expiry would refuse unrelated writes.

## Cost

A renewal counts as a creation, so a mass expiry is deleted faster beside many writes with a TTL.
A purge of recent tombstones can abort the `WATCH` of an absent key in that range, and make a lagging replica fetch the whole range. It needs tombstones of over an eighth of the index, and replaces `OOM` for all new keys.

A wrong guess: under an overload of one hash tag, 200,000 stored keys looked like a backlog of deletions. A log showed that 985 of 992 deletions had succeeded, for about as many keys as were created. The count matched the calls in progress, each of which has a deduplication record.
