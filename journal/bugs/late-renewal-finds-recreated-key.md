| A new leader, or any after 5 to 10 s, did not know of the expiry. It suspected one only if the key was absent | Fixed, see below |
| A renewal that was delayed only in transit was never refused for a sealed key | Fixed: it is refused if it would delete the new key or change its deadline |

**Fix.** An entry already named the expired records that it deletes, and now also those that it overwrites. Every voter records them for the 60 s of a call, in the map that only leaders had.
What a voter lacks, after a start, a snapshot or an overflow of the map, has an upper bound: the range's last seal, or a stored time that only unsealed expirations raise.
Only a write that started over 1 s before that bound is judged by its key's version, now whether or not the key exists.

| Option | Why not |
|---|---|
| Refuse if the key has any write since the start of the call, whenever the leader is new | A new session dates that start only by the tombstone floor, so most increments would fail after the pause of a node that also leads. Not built |
| Only the stored bound, without records at followers | A seal is up to 1 s ahead, so an ordinary failover could refuse the calls in progress on busy keys. Not built |
| The timestamp of the log's last write as the bound | The log of an idle range is empty, so every call that waited for a restart would be suspected. Not built |
| A record carries the index of its key's creation | Exact, but it changes the format of every record, snapshot and backup. Not built |
| Refuse every timely write of a recreated key that was delayed in transit | A failover could then fail increments of short-lived counters at other nodes. Not built |

**Tests.** `TestLateRenewalIsRefusedAfterItsKeyIsCreatedAgain`, and eight scenarios in `recreated_key_scenario_test.go` with nine new mutations.

On real processes (three voters, 16 ranges), eight Go clients renewed locks 5.3 s early with `PEXPIRE`, a script or a transaction of two keys. Their packets were dropped for 7.2 s, and another client took the expired locks.
Four more renewed keys that were written meanwhile, but had not expired. One run each:

| Fault before the packet loss ended | Other clients' locks extended, before | After | Unexpired keys renewed, both |
|---|---|---|---|
| One voter is killed | 4 of 8 | 0 | 4 of 4 |
| All voters are killed and started | 8 of 8 | 0 | 4 of 4 |

Eight plain connections, four of them through the proxy, sent `PEXPIRE` 1.4 s early at a site that was cut off until another client had the lock. All eight replied 1 before, and got `TRYAGAIN` after (one run each).

**Cost.**

- A call whose earlier attempt takes effect after such a refusal ends as uncertain, where a further resend might have got its reply.
- A write that meets no expired record stores, sends and allocates nothing more. An entry that overwrites one has about 14 more bytes.
- Each voter, not only the leader, inserts into a map for each expired key: 0.21 µs and 106 allocated bytes, in a microbenchmark at the limit for 1 GiB. That limit is unchanged.
- A range that deletes unsealed keys, as without scheduled visibility, stores its metadata up to four times a second.
- A leader that lacks expirations now also refuses writes of existing keys that may have been written during the wait. Without a deduplication record to date the wait, as through the proxy, that is any key. In exchange, a leader that has them no longer refuses keys that a client has deleted.
  An independent tester (a model) measured that at a `memory_limit` of 256 MiB, with 100,000 expirations during 6.5 s of packet loss: 8 of 8 increments of busy counters without a TTL ended uncertain, against none before (two runs).
  With 1 GiB and 150,000 expirations, all succeeded.

**A regression,** which an independent tester (a model) found before the release. After most voters' clocks had been an hour ahead, the recorded deadlines and the stored bound lay in the future.
A pipelined `INCR` and `EXPIRE` was then refused for 20 of 20 keys, also after restarts. A time over 2 s ahead of the voters' now counts as the present (`TestExpirationHistoryDropsTimesOfClocksThatWereAhead`).

**Limits.** A plain `SET` loads no record, so its entry names no expiration; it would have replaced an unexpired key too. A leader of `ef148fdb` names only the deletions.
