# Snapshots of several shards restarted on slow links

**Found by.** An independent tester (a model) of the core.

**How it showed.** With 8 shards and three links of 10 Mbit/s, a new site received 665 MB for 240 MB of data.

**Cause.** Each shard had a window of at least 4 MiB on one queue. A chunk then waited for longer than the five lease periods after which its stream counts as stalled.

**Fix.** The shards divide the minimum window. Each window still grows with its measured rate.

**Test.** `TestShardsShareInitialSnapshotWindow`.

**Cost.** A shard that copies alone needs a few more round trips to reach its rate; not measured.
