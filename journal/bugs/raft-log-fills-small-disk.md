# Overwrites fill a small disk with the Raft log

[Space reports and reserved space](../full-disks.md) have since fixed what this page leaves open, and its expected failure is an ordinary test.

**Found by.** An independent tester (a model) of full disks.

**How it showed.** Three voters with a `memory_limit` of 2 GiB, eight shards and no other files were filled until `OOM`. Then 12 clients each pipelined 20 overwrites of 200 KB.
Most voters became `storage_paused`, and every `DEL` got `UNCERTAIN`; in the one run that checked, also after 60 s and a restart.
That happened in 3 of 3 runs with disks of 150 MiB, in 1 of 4 with 300 MiB (and 1 of 1 at 15a9483), and in none of 2 with 900 and 1,800 MiB.

**Cause.** The limits on writes in progress derive from `memory_limit`, but the reserve is at most a third of the disk. `SetCapacity` only hastens checkpoints, and refuses no overwrite.
One paused voter's log took 71 MiB, against a reserve of about 45. Of that, 41 MiB were live entries, whose compaction follows their storage, which is paused.
The rest was compacted entries and the spare file. A segment becomes obsolete only at a rotation, after 8 MiB of appends or at a start, and a paused log admits far less.

**Attempt, not kept.** Log segments of a 128th of the disk, alone and with a cap on the engine's memory budget.
Each variant ran three times on disks of 150 MiB: twice with the load above, and once with 24 clients that pipelined eight values of 1 MB.
It also ran once on disks of 300 MiB with only 20 keys, where six clients pipelined eight values of 200 KB about once a second. The four clusters shared four CPUs.

| Variant | Paused voters after each run | `TRYAGAIN` with 20 keys |
|---|---|---|
| Unchanged | 3, 1, 3 | 0 of 264 |
| Smaller segments | 1, 1, 3 | 0 of 232 |
| And a budget of 4/3 of the disk | 0, 0, 1 | 26 of 256 |
| And a budget of 1/3 of the disk | 0, 0, 0 | 114 of 248 |

Smaller segments do not prevent the outage. The caps did, but refuse a moderate load without any shortage, which is the likelier failure.

**Remedy.** Each voter was killed, its ext4 file system enlarged by 512 MiB, and started. In 4 of 4 runs (one with smaller segments) all were ready about 3 s later,
the checked keys existed at every node, and deletes succeeded.
With the values of 1 MB, no voter paused with a `memory_limit` of 128 MiB on 150 MiB, 256 MiB on 300 MiB, or 2 GiB on 900 MiB, and two did with 2 GiB on 300 MiB. Each ran once.
Larger disks with a far larger `memory_limit` are untested.

**Test.** `TestCompactionEndsAPauseCausedByTheRaftLog` is expected to fail (`raft-log-fills-small-disk`). It shows that the log alone causes a pause that even a complete compaction does not end.
No Go test covers the leader's admission of those writes.
