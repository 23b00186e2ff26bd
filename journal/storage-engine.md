# Storage engine

## Problem

Every write is applied at 40 sites, and every purchase reads three keys. The first version stored keys in Pebble, with
values in blob files. A throwaway benchmark had put it at 47 µs of CPU per 2 KB write and 30 to 60 µs per read, against
7 µs and 2.4 µs for an append-only file without garbage collection. The store needs no key order and no write-ahead log
of its own, so most of what an LSM tree pays for is unused.

## The two engines

Commit `1d3c9db` has both, with a row cache in front of Pebble and `storebench -engine pebble`. Commit `fb2ca82` removes
Pebble.

One million keys of 2 KB in a cgroup of 192 MiB, page cache included; one run each, on four cores of a quiet machine:

| | Value log | Pebble with a row cache |
|---|---|---|
| Load: CPU per write, writes/s | 4.9 µs, 315,000 | 50 µs, 21,000 |
| First overwrite | 10.0 µs, 102,000 | 81 µs, 14,000 |
| Second overwrite | 11.4 µs, 84,000 | Unfinished at the timeout of 150 s |
| Peak disk over live data | 1.56 | 2.71 |
| Slowest Apply | 36 ms | 39 s |
| Check p99 at 2,400 writes/s | 1.7 ms | Not reached |
| Full disk (100 MB tmpfs, a separate run) | An error with the file and the cause | Hangs: 700 retries logged in 12 s |

That limit leaves Pebble 24 MiB for memtables and block cache, far less than it is designed for.
With 150,000 keys,
`-memory-mib 1024` and no cgroup, in three alternating runs on a heavily loaded machine, where CPU times are two to three
times those above and only the ratios count:

| | Value log | Pebble with a row cache |
|---|---|---|
| Second overwrite: CPU per write | 20 to 25 µs | 32 to 43 µs, having collected no garbage yet |
| Second overwrite: writes/s | 35,000 to 51,000 | 31,000 to 65,000 |
| Disk over live data | 1.56 to 1.57 | 2.96 to 2.98 |
| Slowest Apply | 22 to 42 ms | 254 to 765 ms |
| Read among 1,000 keys | 0.25 to 0.33 µs | 0.33 to 0.49 µs |
| Read among all keys | 3.0 to 4.9 µs | 18 to 24 µs |
| Snapshot | 452 to 618 MB/s | 238 to 288 MB/s |
| Delta of 1% of a range | 0.04 to 0.06 ms | 5.5 to 6.0 ms |
| Restart | 65 to 145 ms | 22 to 48 ms |
| Peak resident memory | 229 MiB | 676 to 718 MiB |

Pebble restarts faster, and its index need not fit in memory: the value log takes 47 bytes per key (536 MiB at 12
million keys, measured with 16-byte values; 13 GiB at 300 million, extrapolated). That is 2.3% of 2 KB values. It would
matter for billions of tiny keys, which is not this product's use, so Pebble is not kept as a setting.

A restart with those 12 million small keys took 9 s on the loaded machine and read 575 MiB. With 2 KB values at that
size it has not been timed: the run reached its timeout first.

## Design of the value log

- **Index.** Extendible hashing per range, with pages of at most 640 keys that are replaced as a whole. Readers take no
  lock, growth never rebuilds more than a page, and the pages hold no pointers. Pages are ordered by scan position, so
  `SCAN` needs no second structure. A lower bound on the expiry of each page and range replaces an expiry index.
- **Fingerprints.** Apply must know whether a key exists without reading the disk, so an entry stands for its key by 95
  bits of hash. Collisions of the public 48 bits can be constructed; the other 47 come from SipHash with a secret key.
  The chance of any accidental collision among 300 million keys in 4,096 ranges is about 3 in 10^16. Get compares the
  full key all the same.
- **Checkpoints instead of hint files.** With a hint file per segment, a tombstone or a Clear must outlive every older
  segment that mentions its keys, which forces collection in log order or the rewriting of hints. A checkpoint of the
  whole index has no such dependency, and exposes a missing segment. It costs 0.13 of write amplification, and a restart
  does read the values written since the checkpoint: at most about an eighth of the data. Hints for that part came later (storage-at-peak.md).
- **Cache.** A ring buffer outside the Go heap. A hit copies the record and then checks that the ring has not wrapped, so
  it writes no shared memory. The checksum is verified on entry, not on each hit. A key is admitted at its second miss,
  which keeps uniform reads from touching fresh memory. A hit costs 0.22 µs among 1,000 keys and 0.68 µs among 100,000,
  including the benchmark's own formatting and checks.
- **Pacing.** Collection scans four bytes per applied byte, in steps of 512 KiB, from 1.44 x live data. Above 1.50 x,
  Apply does that work itself, which bounds the disk at any write rate.

## What was tried

Write amplification in steady state, with 100,000 to 150,000 keys:

| Collection | Uniform | Zipf |
|---|---|---|
| Emptiest segment, copied to the end of the log (`b3e3e23`; limit 1.52) | 2.15 | 3.0 |
| Emptiest segment, copied to separate cold segments (limit 1.52) | 2.04 | 2.0 |
| The same with the limit of 1.50 | 2.10 | 2.10 |
| Weighted by the square root of the segment's age (kept) | 2.10 | 1.94 |
| Weighted by age | 2.10 | 1.95 |

We expected skew to make collection cheaper. With one log it made it dearer: hot records die at once and leave every
segment equally sparse, so the cold ones were copied again and again.

The aim of 5 µs per write, collection included, was missed: it is 7.8 µs in memory and 11.4 µs from the disk. A plain
append costs 3.0 µs, and a disk bound of 1.6 x makes each write two. In a profile of the single-log version 60% of the
samples were in the kernel.

Two bugs got past the conformance and crash tests. A lookup that retried because a value had become a tombstone kept the
first attempt's segment, and so reported a healthy store as corrupt; the fault suite found it, and
`TestReadsDuringBackgroundWork` now fails on it in about two runs of five. Fuzzing found that an index entry of size
zero escaped the check for missing segments.

## The cost of a write

A profile of `storebench -keys 150000 -zipf` on a one-core VM put about a quarter of the write phases in the kernel's zeroing of new
page cache pages, and a seventh in checkpoints. Writing those after eight times their size instead of four lowered the write amplification from
1.84-1.87 to 1.72-1.73 with Zipf writes, and from 2.10-2.12 to 1.97-1.99 with uniform ones (three alternating runs, fourth overwrite). CPU per write was
10.6, 11.2 and 11.1 µs before and 7.7, 7.3 and 11.0 after with Zipf writes, and 7.7, 12.4 and 6.6 against 9.3, 7.7 and 12.6 with uniform ones.
That machine was too noisy to show the expected 7%.

Not built:
- Overwriting collected segments in place would save the allocation, zeroing and freeing of pages and blocks. But their old records have valid
  checksums, so replay would need a salt per segment, and a read would have to detect that its file was reused.

## The store inside a node

A Go profile had put the store at half of a non-voter's 50 µs per write, twice its cost alone. That share was of the profile's samples, which covered only 33 µs,
and of a store of 15,000 keys, where checkpoints of 4,096 ranges cost 2.0 µs instead of 0.6.

**Method.** world8 with 4,096 ranges and 150,000 keys ran on three CPUs and tmpfs, at 2,400 Zipf writes a second that entered at the voters. Each of the three non-voters ran another
variant, and they rotated between rounds of 15 s. CPU time is from `schedstat`. Each variant needs its own file, apart from the voters' too: a non-voter that
shared their executable was 1 to 3 µs cheaper, presumably through the processor's caches, which reversed the first comparison.

`perf` with kernel stacks, in µs per write. Its sampling inflates the total by about a quarter:

| Apply | Collection | Checkpoints | Engine | Go scheduler | Its monitor thread | Socket reads | Emulator's sends |
|---|---|---|---|---|---|---|---|
| 4.6-5.1 | 6.9-8.8 | 0.5-0.9 | 14.7-16.3 | 9.2-12.2 | 2.4-3.0 | 5.1-6.5 | 4.3-6.2 |

So the store was a quarter of the node. It took 12 to 15 µs, against 6 to 8 in storebench on the same CPUs, for two reasons that the profile showed. Over 3 µs were cache misses in the
index, which stays in the processor's cache at 170,000 writes a second and does not at 2,400. And each file system call wakes the runtime's monitor thread, which then polls while the node is busy.

| Change | µs per write saved, by round, of 39 to 54 | Kept |
|---|---|---|
| Prefetch the entries of 16 keys in stages, in Apply, the collector's scan and its moves | 0.0, 2.3, 1.5. With a cache change that saves nothing here: 2.7, 2.2, 1.8, 2.2, 1.8, 1.8 | Yes |
| Omit writes that the same batch supersedes | 0.9, 1.3, 0.1, 0.8, 0.8, 1.4, 1.1, 0.2, 1.1; 8 to 23% fewer bytes written | Yes |
| Both, on the final code | 3.0, 1.6, 0.7 | |
| A batch every 200 ms instead of every 50, in the engine | 2.3, 4.4, 3.7; without the omission 1.2, 2.1, 1.3 | Not here: its effect on the read tail is not measured |
| Raw system calls for queued replies, with 300 client writes a second at the node | 0.5, -0.3, 1.4 | No |

An omitted write belongs to an earlier update than the one that supersedes it, so replay takes a batch whole or not at all. Without that, the power loss tests fail.
Uniform writes gain nothing from the omission, and storebench at full speed shows no gain from either change. Its check p99 under `-paced` is 1.2 to 1.3 ms before and after.

The store now takes 9 to 11 µs in that profile, about 3 of them to allocate and free pages, which only the overwriting of segments above would save.
Without any store the node would still need over 30 µs, so the goal of 20 depends on the engine and on the number of wake-ups.

## Concurrent disk reads for one command

The three keys of a check were read one after the other. `PrefetchKeys` now starts them all with `fadvise`, but only for eight calls after a
read has missed the page cache, because for a resident page that is a wasted system call. With data ten times the memory (multi-machine.md), on VMs with at most 5% steal:

| Check latency in ms | Before | After |
|---|---|---|
| p50 at three voters | 0.82-1.01, 0.74-0.82, 0.53-0.62 | 0.51-0.80, 0.51-0.74, 0.41-0.51 |
| p99 at those voters | 4.5-7.1, 3.3-5.2, 1.6-3.1 | 3.6-4.5, 1.9-4.2, 1.4-2.8 |
| p50 and p99 at a non-voter | 0.48-0.58 and 1.7-3.0 | 0.38-0.42 and 1.4-1.9 |

## The Raft log

A node votes in thousands of ranges, so a file per range would need thousands of fsyncs. All ranges share one log: an
append is one frame and one fdatasync. Measured beforehand, overwriting 2 KB of allocated blocks syncs in 0.29 ms and
extending a file in 0.64 ms, so segments are padded ahead and recycled. A random salt per segment keeps the old content
of a recycled file, or a client's value, from passing for a frame. Each segment starts with the hard states of all
ranges and takes over the live entries of the oldest segments, so an idle range pins no space. At most one frame is
unsynced, so an invalid frame before a valid one is damage and not a torn write. No alternative was built.

## Huge pages for the record cache: removed

They saved a TLB miss per cached read (see read-path.md). But on one-core virtual machines with lazily backed memory,
the first touch of each 2 MiB page stopped all reads for 7 to 20 ms, about once a second until the cache was full
(execution traces of two of 40 machines). The read tail matters more. Touching the whole cache at start would avoid
that, at the price of an eighth of `memory_limit` in every idle node of a dev cluster.

## Measurements before the changes of storage-at-peak.md

### Data ten times the memory

Three voters and a non-voter on four-core AMD EPYC virtual machines with ext4 held 5.5 GB of values each, after a load and two
scattered overwrites of every key. `memory_limit` was 448 MiB. During the measurement a full tmpfs left the node and the page cache
a mean of 502 to 530 MiB together. Each node served 3,000 uniform reads/s and applied 2,400 writes/s, with 2,500 to 2,800 disk reads/s.
[bench.md](../docs/bench.md#data-larger-than-memory) has the commands. Check p99 in three runs of 60 s, at commit `17cfd94`:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Voter 1 | 3.4 ms (1% steal) | 3.5 (2%) | 3.7 (2%) |
| Voter 2 | **5.4** (9%) | **6.3** (9%) | 3.7 (3%) |
| Voter 3 | 3.2 (4%) | 2.0 (1%) | 1.8 (0%) |
| Non-voter | 1.5 (1%) | 1.2 (0%) | 1.2 (0%) |

The goal of 5 ms is missed where the machine had 9% steal. In three runs before these, with about 600 MiB, p99 was 1.1 to 4.5 ms
in eleven results with at most 3% steal, and 27 ms in one with 17%. No check or write failed, and no reply was wrong.
Peak resident memory was 359 MiB, and the data directory peaked at 1.51 x the values.

### The store alone

[storebench](../internal/storage/storebench) loads keys with 2 KB values, overwrites them as fast as it can, and verifies
every read. CPU is that of the whole process, with garbage collection, checkpoints and writeback. Four runs each with
300 MB and Zipf writes, on two of those machines:

```sh
go build -o storebench ./internal/storage/storebench
taskset -c 0,1 ./storebench -keys 150000 -zipf -overwrites 3 -paced 0
```

| | Two cores | One core |
|---|---|---|
| CPU per write: load | 3.7 to 3.9 µs | 3.4 to 3.8 µs |
| CPU per write: last overwrite | 8.6 to 9.9 µs | 11.2 to 13.3 µs |
| Writes/s in the last overwrite | 89,000 to 103,000 | 38,000 to 42,000 |
| Disk space over values, at its peak | 1.57 | 1.58 |
| CPU per read: among 1,000 keys / among all | 0.18 to 0.28 / 1.5 to 2.1 µs | 0.18 to 0.20 / 1.5 to 2.0 µs |
| Snapshot of a range | 605 to 914 MB/s | 78 to 80 MB/s |
| Restart with a cold page cache | 65 to 105 ms | 87 to 112 ms |
| Peak resident memory | 284 MiB | 283 MiB |

With 12 million keys (`-keys 12000000 -overwrites 0 -paced 0`, 24 GB in the page cache, commit `1d3c9db`) the load runs at 99,000
writes/s and 13 µs each, a uniform read costs 4.1 µs, and the index takes 534 MiB. That extrapolates to 13 GiB at 300
million. A restart reads 32 bytes per key of checkpoint, and up to about eight times as much log.
