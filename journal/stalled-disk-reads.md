# Reads while the disk stalls

[The read path](read-path.md) assumed that `preadv2` with `RWF_NOWAIT` never waits, and made it a raw system call on the event loop. It does not wait for the data, but it queues the disk read,
and that [blocks while the device's queue is full](bugs/stalled-disk-stops-the-process.md). One blocked raw call is enough to stop the process, since the next garbage collection waits for it.

## The read from the page cache

Nanoseconds for a random read of 2,100 resident bytes on ext4, as the minimum and median of 15 alternating rounds on a busy machine:

| Option | Time | Verdict |
|---|---|---|
| Raw `preadv2`, as before | 2,097, 2,210 | Stops the process |
| The same while few reads are in flight | Not built | Writeback fills the same queue, so the first read can block |
| Ordinary `preadv2` | 2,096, 2,273 | Blocks the event loop without a deadline, and at low rates wakes the monitor thread, which had cost a third of an `MGET`. Used only if both probes are refused |
| `mincore` on a mapping that is never accessed, then raw `preadv2` | 2,877, 3,182 | Works on every kernel. It takes the process's mapping lock, and cost a fifth of a pipelined `GET` (6.8 to 8.0 µs of CPU against 8.0 to 9.6). The fallback |
| `cachestat`, then raw `preadv2` | 2,471, 2,690 | Chosen on ext4, XFS and Btrfs, from Linux 6.5 |

A page can be evicted between the probe and the read. To block, that must happen within about a microsecond while the queue is full. No system call closes that gap.

## The read from the disk

Nothing interrupts a thread that waits for a device, so the command's goroutine must not be that thread. Passing every miss to the engine would have given it a timeout, but would also have put all large values
and all misses into the queue that loads the records of writes. `diskReader` instead runs each in a goroutine with its own keys and records, and the command abandons its buffer at the deadline.
At most 256 run at once, which also keeps many connections from reaching the runtime's limit of threads. `Backend.ReadCached` now says whether it declined for the disk, so that reads which wait for a write
or another node do not queue behind those.

A read that times out is refused and not forwarded: its time is used up, and an earlier forward would send an overloaded disk's reads across sites.

## Prefetches

`PrefetchKeys` runs on the event loop, so it only queues the disk reads of a pipeline, and the next blocking read starts them. The first attempt started them in a goroutine of their own.
The reader then ran just behind it and missed on more keys, which halved the rate of pipelined reads from the disk (23,000 to 28,000 a second, against 36,000 to 52,000).

## Cost

Microseconds of the node's CPU time for one `GET` of 2 KB, over four alternating rounds. The node had two CPUs of a busy machine.

| Source | Load | Before | After |
|---|---|---|---|
| Record cache | 50 connections | 12.7 to 15.8; in another run 16.8 to 19.1 | 15.4 to 16.6; there 15.9 to 18.2 |
| Record cache | Pipelines of 16 | 2.6 to 2.9 | 2.4 to 3.1 |
| Page cache | 50 connections | 18.1 to 22.2 | 17.2 to 20.9 |
| Page cache | Pipelines of 16 | 5.6 to 6.3 | 6.5 to 7.3 |
| Disk | 50 connections | 74 to 81 | 92 to 98 |
| Disk | Pipelines of 16 | 18 to 21 | 22 to 28 |
