# Open leads

Suspicions and untested areas that independent testers (models) and the fixes' authors left. None is reproduced unless it says so. The reproduced bugs are the README's known issues.

## Designs left to try

| Known issue | Design | Obstacle |
|---|---|---|
| `undetected-restore` | A new inode before each acknowledgement closes the last 100 ms of a restore in place | A file creation in each sync. Disk snapshots stay undetectable |
| `restored-majority-serves-old-data` | The operator declares every move of directories | It breaks the released procedure |
| `redirect-reorders-unawaited-writes` | Refuse a busy connection's writes until it is idle, and redirect then | Half a second of failed writes at each move |
| `ttl-counts-from-proposal` | Evaluate entries again after a late release | Every entry holds its final effect. Three simpler forms failed |
| `write-overload-of-slow-links` | Holders report their feed lag, and the commit window counts it | |
| `paused-majority-fails-reads` | Keep an intent whose entry cannot commit; see its journal file | It changes the lease path |
| `waiting-repair-blocks-supply` | Supply records without `writeMutex` | The term and the entries must stay consistent |
| `stale-read-after-machine-pause` | `ptp_kvm` as a further sign of a pause | Only on KVM, and untestable on one machine |

## Possible losses and wrong answers

- redis-py's asyncio cluster client three times ran a transaction on a changed watched key. Jedis and Lettuce are untested, as are `WATCH` in the Go clients during slot moves, and libraries with TLS under faults.
- A cluster client with no connection since a move of slots misses keys in a scan if the node that gave its map has restarted (by argument; outside the promise's condition).
- A downgrade of a large store meets the hint bug of 15a9483 again. Metadata that it damaged decoded by chance in 11 of 12.9 million tries, before one further check.
- At cluster version 7, a change by the survivors of `recover --accept-data-loss` replaces a removal of a user that the recovery lost.
- If both stamp files are absent, as with no free inodes on both disks, a restore over the data and runtime directories is undetected and loses writes (reproduced only by deleting them). A missing stamp cannot count as a copy, since it is never synced.
- A chronyd behind a server with a `local stratum` below 10 is an ordinary wrong source.
- Not tried on real processes: an S3 service that ignores `If-Match`; `time_is_lower_bound` with mixed releases; salvage after a power loss or with hint files; a voter's restart with a cleared copy; file systems whose inode numbers change;
  the tombstone retention of one hour; exports under heavy writes with renewals.

## Possible outages and delays

- On saturated CPUs, writes at untouched nodes took up to 3.4 s or failed after a voter's fault, also in restarts with 4,096 ranges. None recurred with spare CPU. `isOverloadRecent` raises the silence timeout's bound to two periods.
- After a reboot of all voters with entries of 15 MiB at 100 Mbit/s, serving takes 7 to 10 s (reproduced; no bound is promised): votes share a channel with appends.
- Forwarded `MSET`s of 6 MB at round trips of 260 ms take up to 3 s, and once ended `UNCERTAIN` in 3 of 8 tries.
- Seen in one run each, all refusals: 2,740 of 10,000 writes of a 20 MB burst at Sydney (none at 15a9483, so probably the origin's write window); 747 of 70,000 reads of 60,000 bytes through the proxy on busy CPUs; 6 to 16 writes of a bulk load of 1 MiB values.
- `tar` of a running voter's directory exits with status 1 more often, because `log/stamp` is recreated (28 of 88 runs under writes, against 5 of 60 at 15a9483).
- A burst to a stopped range may fill its leader's commit window for other ranges.
- Raising `lease_period` to a minute 2 s after the voters' start stopped writes for 6 s (2 of 2). By reading, that is the safety wait of R9 and R11 after a start.
- Before `upgrade finish`, with half of the ranges down, a paused TLS node took 2.9 s to serve again, against 0.1 s at 15a9483 (one run).
- `EIO` stops a node without a repair. A snapshot repeats if it takes over an hour while keys are deleted, or over 50 s while the source's index is 90% full. A paused node stayed paused for 10 to 35 s after it had discarded its copy.
- `changes` exited three times with "no node serves the change stream" while nodes were down or loading.
- Clusters without `deployment_id` share one name for the bootstrap marker.
- An import that gets no cursor rewrites a growing checkpoint for each batch.
- `clock.source = kernel` takes an `esterror` of zero for systemd-timesyncd, so a PTP clock under chronyd may give no bound.
- The undiagnosed stalls of fault-testing.md, one-machine-runs.md and peak.md did not recur, nor did the change stream's gap of backup.md (24 runs).

## Weak checks

- Without `--require-targets`, the fault suite allows 1 s beyond the bounds of 2 s and 4 s. Only the simulator cuts one node's WAN path.
- The simulator does not check the confirmation of users. Its check for a majority of usable copies runs only before voter changes and recoveries, and 400 random seeds do not trip it with the guards removed.
- With its default value size, `TestLargeStoreKeepsEveryKey` also passes at 15a9483. `TestLargeStoreReplaysItsHints` does not.
- `TestReadsThroughOneFault` and `TestFailoverTime` have little margin, and every engine change shifts their seeds.
- Three scan tests close their earlier connections, so they no longer bound the duplicates of a host with an old one. `TestEveryVoterFindsDamageAtItsStart` lets the third voter fetch its data again.
