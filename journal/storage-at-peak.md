# The store at the peak load

At the peak a node applies 30,000 writes of 2 KB a second on a disk of 180 MB/s, serves 40,000 reads, and must apply twice as much after a pause.

All figures are from one shared 32-core machine, whose load average rose from 76 to 340 during the alternating runs. Counts and byte rates are reliable;
CPU times vary by a factor of two, and latencies include waits for a CPU. A cgroup limited disk writes to 180 MB/s. It does not make reads queue behind
writes, so the effect of smaller writeback bursts on reads is argued, not measured. "Before" is commit `5fa2a26`. docs/storage.md has the commands.

## Stalls

| Cause | Change |
|---|---|
| Above the garbage limit, Apply ran collection steps, with three syncs and an unlink | Apply sleeps in proportion to the collector's debt and the log's backlog |
| Nothing bounded the dirty pages, and a non-voter synced only for a checkpoint or a collection. One sync then took seconds | Two units of writeback in flight, a sync every 8 MiB, a backlog of 64 MiB |
| Collection ran at four times the write rate or not at all, and competed with a log that was catching up | Its rate rises linearly between the start and the limit, and it defers to a backlog |
| In a store of 1 GB, the start and the limit were one second of writes apart. Catching up needed 240 MB/s | The last 20 s of writes may remain as garbage |
| OpenCursor, and a purge of tombstones, visited a whole range under the write lock | One page at a time. A cursor copies a page before it changes |
| A read or the engine could free a deleted segment by closing it; a rename freed the old checkpoint under the directory's lock; reads updated access times | Each moved or removed. Found by reading, and not measured |
| One Append of the Raft log removed all the segments of a compaction, and reused one | It reuses them, and removes at most one |

Three alternating runs. The third pair ran at the highest load.

| | Before | After |
|---|---|---|
| 1 GB, slowest Apply in the first overwrite, ms | 2,097; 2,215; 2,059 | 11; 9; 49 |
| 1 GB, writes/s in the second overwrite | 43,900; 44,200; 44,200 | 81,800; 81,900; 80,700 |
| 1 GB, 30,000 writes/s with a pause of 2 s: longest lag behind the schedule, ms | 548; 548; 643 | 17; 9; 690 (check p99 was 93 ms) |
| The same, write amplification | 2.13; 2.13; 2.12 | 1.28; 1.28; 1.25 |
| 3 GB in 448 MiB, slowest Apply in the overwrite, ms | 2,279; 6,088; 386 | 27; 21; 123 |
| The same, longest lag, ms | 91; 122; 552 | 14; 35; 36 |
| The same, write amplification; peak disk over values | 2.10 to 2.18; 1.57 | 2.19 to 2.20; 1.58 |
| OpenCursor on 750,000 keys, ms | 39; 170; 102 | 0.8; 5.1; 2.1 |
| Snapshot of that range with a cold page cache, MB/s (merged reads, a sliding prefetch) | 163; 90; 77 | 231; 200; 204 |
| Raft log, batches of 16 entries, a compaction every 100 MB: slowest Append, ms | 81; 78; 91 | 9; 12; 30 |
| The same, CPU per entry, µs | 11.3; 12.2; 12.9 | 7.0; 14.6; 8.0 |
| The same, bytes at the device per byte, initial growth included, one run | 2.13 | 1.60 |

The garbage allowance has no effect in the 3 GB store, so those rows are the gain of pacing alone. The gains in rate and write amplification
at 1 GB are the allowance's, and last only while it is not used up: a large store sustains 41,000 writes/s on this disk, and absorbs a burst in the 6% of its
size between the start and the limit. A fixed allowance was rejected, because 40 nodes of a dev cluster would each have taken it on one disk.

Purging page by page opened two windows in which replay restores a tombstone that the index has dropped, and whose segment is then collected:
a checkpoint that starts after the purge's record, and an old tombstone that a snapshot adds. `TestChangeDuringPurge` fails without either guard.

## Restart

The regular sync cut what a killed non-voter rewrites from an eighth of its data to at most 4 MB in eight starts. The rest is replay. Seconds to open
20 million keys with a cold page cache, in three alternating runs:

| Log after the checkpoint | Before | With hint files | And prefetched index entries |
|---|---|---|---|
| 2.4 million values of 2 KB | 15.0; 17.0; 15.4 (5.8 GB read) | 5.1; 5.5; 5.4 (0.8 GB) | 3.1; 3.3; 3.1 |
| 6 million values of 16 bytes, which get no hints | 10.5; 10.3; 10.2 | 9.7; 9.6; 10.2 | 7.0; 7.1; 6.7 |

The values before the checkpoint had 16 bytes, which a start does not read. Hints cost 43 bytes per write or move. Checkpoints eight times as often would
have added 0.9 of write amplification instead. Older releases ignore hints, so the format version stays. Loading the checkpoint, 2 to 3 s, is still serial.

## The record cache

On virtual machines with proactive reclaim, which drops page cache that is idle for seconds, a node with 1 GB of data and 16 GB of memory made about 1,000 blocking
disk reads a second. The cache admitted a key at its second miss, and lost it at every overwrite and every move.

It now admits every value while it has room, overwrites items in place, and takes the memory that the index does not need yet. Inserting a new item for each
overwrite was rejected by calculation: 40 MB/s would evict every cold key within a minute. With `storebench -keys 400000 -overwrites 1 -zipf -ranges 64 -memory-mib 8192 -write-rate 12000`,
and the store's files evicted every 3 s:

| | Before this change | After |
|---|---|---|
| CPU per uniform read, µs | 77; 75; 95 | 2.6; 2.8; 2.7 |
| Cores at 12,000 writes and 1,000 checks a second | 0.49; 0.44; 0.43 | 0.18; 0.19; 0.18 |
| CPU per write of the load, which touches the cache's pages first, µs | 4.9; 4.0; 3.9 | 7.0; 12.2; 7.8 |
| CPU per overwrite, µs | 3.3; 2.9; 2.9 | 4.8; 5.6; 4.9 |
| Peak resident memory, MiB | 71 to 76 | 907 to 909 |

Its parts were not measured separately. Damage to the file of a cached value is now found by a digest, a collection or a restart, and no longer by a read.

## After a failed writeback

A start evicts the unsynced pages to see what the disk has. On ext4, blocks whose first writeback had failed then gave `EIO` at every read, though the device
worked. The start now truncates the file there. The Raft log treats an unreadable last frame as a torn write. If it cannot tell how many frames are unreadable,
it truncates only if this boot's counter proves that none was acknowledged.
