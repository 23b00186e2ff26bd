# The store with 150 million keys

One of a site's two nodes holds 150 million keys, applies 30,000 writes a second, and reads 37,500 keys a second from its disk. At `b1d367f` such a node needed 22 GiB,
took 21 to 100 s to start, copied all its data after a short outage, and had a check p99 of 6.5 to 12 ms.

All figures are from five CPUs of a shared virtual machine with a load average of 20 to 33. Its disk, ext4 with `discard`, had other users.

## Tombstones

Above an index ratio of 0.9, every tombstone was purged after a minute, however few there were. Now tombstones may use three quarters of the index memory that the keys leave.
With the former two generations, exceeding that would still have purged nearly all of them, so each range keeps a sample per minute and purges the oldest first.

A non-voter with 780,000 keys of 2 KB and a ratio of 0.96 was down for 30 minutes, at 200 writes and 10 deletions a second. It received 405 MB of 1,597, which is the size of the changed keys (one run).
After 150 s, `b1d367f` had received everything.

## Memory

The index had a third of `memory_limit`, and the queues as much, although the write rate sets their need. So the limit is now a base with the former shares, and a rest for the index and the cache.
The price is that a node with 8 GiB has the queues and the connection limit of one with 4 GiB. The peak on separate machines ran with 8 GiB, and has not been repeated.

Not built: smaller entries, which would change the checkpoint's format to save a quarter at most, and fuller pages, which lengthen every lookup.

## Start

The plan was a checkpoint in several files. That needs a new format, a second code path until the upgrade is finished, and an atomic switch between sets of files.
Instead, goroutines read parts of 2 MiB of the one file. Each follows the records' sizes to tell the next where its first record starts, and only then verifies and builds its pages.
That also works for the checkpoints of earlier releases, and for one huge range. Replay decodes several segments at once, and applies them in partitions by range.

A sole voter with 150 million small keys, about 30 million of them after the checkpoint, was killed. Seconds until it was ready, with a cold page cache:

| | Seconds | CPU seconds |
|---|---|---|
| Before | 32.9; 32.4; 30.3 | 35 to 39 |
| Concurrent load and replay, with direct reads of the checkpoint | 11.7; 10.7 | 38 to 42 |
| And no populating of the heap during the load, which had touched up to 5 GB in vain. Also a limit of 12 GiB instead of 22 | 9.2; 9.2; 8.5 | 31 to 33 |
| And no barrier after each segment, entries decoded in place, and a concurrent check of the files' owners | 7.9; 8.4; 8.1 | 29 to 31 |

`scripts/measure-start.sh` loaded the same keys within 12 GiB, with a peak of 9.7 GiB. At a load average of about 80, its starts took 10.6, 9.4 and 9.4 s, against 32.0 before.

The start reads 5.9 GB, which takes 4.4 s at the 1.36 GB/s of `fio` with direct reads. Buffered, `fio` reached 0.49 GB/s with a whole CPU, so the checkpoint bypasses the page cache.
The start's 29 to 31 CPU seconds take about 6 s on five CPUs, so that is the nearer limit, and the start is at about 1.35 times it. Two of the three runs miss the target of 8 s, by 0.1 and 0.4 s. More CPUs were not tried.
The first touch of memory cost 0.7 to 1.7 s per GiB, and a fifth of the start's CPU time. Huge pages cost 0.2 or 3.0 s per GiB in two runs, and were not tried for the index.

The log's tail was bounded in bytes, so a load of small keys could double the index between two checkpoints. It is now also bounded by a quarter of the entries.

## Reads from disk

`storebench -evict` with 5 GB, of which the cache holds 0.8%, ran at the node's rates. docs/benchmarks-components.md has the command. Collection runs throughout, with a checkpoint about every 10 s.

The first guess was the read path: three system calls per key, and a blocked thread. These variants alternated every second:

| Wait for the disk | Cores | Check p99 of the best second, ms |
|---|---|---|
| `fadvise` for all keys, and then `pread` (kept) | 1.65 | 1.5 |
| The same, handing over the processor before `pread` | 2.16 | 1.7 |
| The same, polling the page cache on a timer | 2.37 | 1.6 |
| One `io_submit` of three direct reads, without the record cache | 1.42 | 2.4 |

Each had seconds of 10 ms, and none was clearly better. Direct reads save CPU time, but would give up the page cache of a machine with spare memory. These were throwaway prototypes.

The cause was the deletion of collected segments. With `fio` at 37,500 reads a second, p99 was 0.4 to 1.0 ms beside 140 MB/s of writes and syncs. Beside truncations of 64 MiB it was 1.7 to 1.9, and p99.9 was 5 to 7 ms.
So removed segments and checkpoints are now truncated by 1 to 8 MiB every 16 ms. Checkpoints follow the log's rate. A first version counted only sealed segments, so that each seal allowed a burst.
A truncation changes the inode, so it also destroyed hard-linked copies and files that `tar` had open. A link count of zero excludes only the first. The store therefore also requests a write lease (`F_SETLEASE`),
which the kernel refuses while the file is open elsewhere. Without both, it only closes the file.

Alternating runs of 20 s with both changes, in ms:

| | Before | After |
|---|---|---|
| Uniform keys: check p99 | 37.1; 12.2; 8.5 | 3.7; 3.5; 11.4 |
| The p99 of the median second | 7.8; 7.7; 6.2 | 2.7; 2.1; 3.0 |
| The p99 of the worst second | 96; 48; 15 | 23; 17; 54 |
| Zipf keys, one run: the same three | 2.5; 1.5; 6.9 | 2.6; 1.0; 11.8 |

With the truncation alone, the median second had 4.9, 2.4 and 1.9 ms, against 5.1 and 3.6 without it (runs of 6 s).
Of the ten uniform seconds above 10 ms that remain, seven coincided with 22 to 113 MB of other traffic on the disk. The other three, of 10 to 17 ms, are unexplained.

**The worst second's target of 10 ms is missed in all four runs,** and the whole run's of 4 ms in one. The disk alone gives 0.4 to 1.9 ms, so no hardware limit explains that. A disk without other users was not tried.

The CPU time of a write did not change: 6.9 to 11.6 µs with collection, against 7.6 to 9.7.

### The disk's share of the tail

A check waits for the slowest of three concurrent reads. The p99 of that is at most the p99.67 of one read. `fio` measured it at 37,500 reads a second, beside 140 MiB/s of writes and syncs.
Half of its reads have 8 KiB, because half of the records cross a page boundary:

```sh
fio --direct=1 --size=250m --runtime=10 --time_based --thread --group_reporting --percentile_list=50:99:99.67 \
  --name=read --rw=randread --bssplit=4k/50:8k/50 --numjobs=125 --rate_iops=300 --rate_process=poisson \
  --name=write --new_group --rw=write --bs=1m --rate=140m --fdatasync=16
```

It alternated with `storebench`, with and without `-evict`. The run without it is a control: it has the same writes, collection and checkpoints, but its checks read the page cache.
The store had 700,000 uniform keys, and each run took 10 s on eight CPUs, at a load average of 60 to 140 and a low priority. Three rounds, in ms:

| | p50 | p99 | The p99 of the worst second |
|---|---|---|---|
| `fio`: one read, and its p99.67 in place of the p99 | 1.07; 0.17; 0.17 | 16.6; 1.6; 1.5 | |
| A check from the page cache | 0.17; 0.15; 0.16 | 5.6; 4.0; 4.9 | 6.7; 4.8; 6.1 |
| A check from the disk | 0.56; 0.61; 0.53 | 7.4; 8.5; 8.2 | 15; 16; 33 |

**The check is not at the disk's limit,** which is about 1.6 ms. The control alone used up the target of 4 ms, so these runs cannot show whether a quiet machine meets it.
But the reads added 1.8, 4.5 and 3.4 ms to the p99, and 8 to 27 ms to the worst second. `fio`'s first round shows that this machine can add as much by itself.

The reads also raised the CPU use from 0.9 to 1.7 cores, or by 20 µs for each key. A thread that has waited for the disk must wait for a CPU again, up to three times in a check, which may be the rest. That was not traced.
`fio` deletes nothing, and truncations had raised its p99 by about 1 ms above.

Closing the gap starts with these three runs on dedicated CPUs and an otherwise idle disk. If the reads still add more than `fio` takes, the candidate is the one `io_submit` above, which wakes a thread once.
All of these figures are the store's alone. A whole node, with its network and leases, has not been measured from disk on a quiet machine since these changes.

## Work that still grows with the store

| Work | Grows with | Delays |
|---|---|---|
| Clearing a range, opening a cursor | The range's keys; its pages | Other writes to the store, but no read |
| A repair's search for the entry, and for its neighbors | The range's keys; all keys | That repair, and collection if it met the damage |
| Replay of one range | Its share of the tail, on one CPU | The start |

With 8 million keys under one hash tag, 2,000 checks and 1,000 writes a second, check p99 was 1.1 ms. It was 0.6 during expiry, `DBSIZE` and `SCAN`, and 2.6 while a killed and emptied node copied the range (one run).
