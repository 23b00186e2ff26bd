# Open leads

Suspicions and untested areas that independent testers (models) and the fixes' authors left. None is reproduced unless it says so. The reproduced bugs are the README's known issues.

## Fixes left to try

| Known issue | Design |
|---|---|
| `recovery-misses-later-voters` | `recover` refuses while a node reports connection attempts of unknown members, or a voter change waits until most non-voter sites have stored its configuration |
| `restored-majority-serves-old-data` | R6 counts a copied log as lost. That needs a way to declare a move of all directories |
| `damage-at-start-of-every-voter` | Damage that a start finds condemns only its range, and is repaired like a damaged record |
| `ttl-counts-from-proposal` | A second entry moves the deadline before its seal, without aborting `WATCH` |
| `emptied-voter-confirms-old-users` | See its journal file. Ignoring timestamp 0 is not enough |
| `removed-admin-at-isolated-node` | Every action at a node without a majority needs a node's certificate, `recover` included |
| `abort-waits-for-failed-node` | A second `node abort` turns back towards the original target |
| `write-overload-of-slow-links` | A refusal entry answers a resent write. A lower `minRate` alone cut the uncertain writes only from 3,156 to 1,313 |
| `restored-short-lease-period` | Not attempted |

## Possible losses and wrong answers

- A voter with a corrupt store checks that another voter has a copy, not that the copy is readable. Only the daily digests scrub a store.
- Metadata that 15a9483 damaged could decode by chance as version 1, which tolerates trailing bytes. A downgrade of a large store meets that release's hint bug again.
- An interrupted whole snapshot leaves keys without a range state. If the range has moved by the next start, nothing clears them.
- `SCAN` combines an early barrier with the current time, so a lagging store may omit a key that was overwritten between its seal and its deadline (0 of 20 tries).
  A deletion between its two store reads may list an expired key (0 of 51,000 calls).
- A cut can miss an entry that becomes visible after its own deadline and is followed by a timely renewal.
- `WATCH`'s digest uses the deadline as the hash's seed. That matters only after a recovery that reuses indexes.
- A restore with a checkpoint that is days old skips the keys deleted since, with a warning. One that is interrupted before its first write, beside another's checkpoint, records no start.
- A proxy of 15a9483 sends no deadlines, and `upgrade finish` does not see proxies.
- go-redis and node-redis may split a cross-slot write, and report one part's refusal after another was applied. Jedis, Lettuce and redis-py's asyncio client are untested.
- Nothing checks that an S3 service honors `If-Match`. A chronyd that follows a server in `local` mode looks synchronized.
- Merges of settings before `upgrade finish`, and after `recover --accept-data-loss`, are untested.

## Possible outages and delays

- On busy CPUs, a cut of one voter failed writes elsewhere for 4 s, twice, and three writes took 2.5 to 3.2 s. `isOverloadRecent` raises the silence timeout's bound to two periods.
- After a reboot of all voters with entries of 15 MiB at 100 Mbit/s, serving took up to 50 s: Raft resends a probe's entries, and votes queue behind them.
- Forwarded `MSET`s of 6 MB at round trips of 260 ms ended `UNCERTAIN` in 3 of 8 tries, and in 2 of 8 at 15a9483.
- Settings above about 100 KB depend on the snapshot channel. With 1,000 users and new TCP connections blocked, reads stalled for 0.9 s.
- Before `upgrade finish`, with half of the ranges down, a paused TLS node took 2.9 s to serve again, against 0.1 s at 15a9483 (one run).
- Raising `lease_period` to a minute 2 s after the voters' start stopped writes for 6 s (2 of 2).
- A record is repaired only from a voter in the same term, and not after `EIO`. A snapshot repeats if it takes over an hour while keys are deleted, or over 50 s while the source's index is 90% full.
- `SCAN` waits without a deadline behind a client that does not read. The bound on evaluation applies to a range's step, not to a flush.
- A node with a `memory_limit` of 64 MiB and a full index once reached 80 MiB. With clients that fill its buffers, the proxy reached 1.2 GiB resident, although it accounts for at most 512 MiB.
- An import that gets no cursor rewrites a growing checkpoint for each batch.
- `clock.source = kernel` takes an `esterror` of zero for systemd-timesyncd, so a PTP clock under chronyd may give no bound.
- The undiagnosed stalls of fault-testing.md, one-machine-runs.md and peak.md did not recur, nor did the change stream's gap of backup.md (24 runs).

## Weak checks

- Without `--require-targets`, the fault suite allows 1 s beyond the bounds of 2 s and 4 s. Only the simulator cuts one node's WAN path.
- The simulator checks neither the confirmation of users, nor that a majority of voters holds a usable copy of each committed entry.
- The hint trigger of 256 MiB has no Go test at its real value. With its default value size, `TestLargeStoreKeepsEveryKey` also passes at 15a9483.
- `TestReadsThroughOneFault` and `TestFailoverTime` have little margin, and every engine change shifts their seeds.
- Since `recover` refuses more, 82 instead of 151 of 300 disaster seeds abandon an epoch.
- Not tested: real power loss, `node replace` inside another change, over 32 leader changes between backups, and `ONCE`, counters and expiry options against Valkey.
