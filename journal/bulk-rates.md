# The rates of SCAN, copies and loads

At 300 million keys, a `SCAN` would have taken ten hours, a node's copy half an hour, and an import 86 minutes. The targets without a WAN were 60,000 keys a second, 500 MB/s and 150,000 keys a second.

[The last section](#on-an-idle-machine) has the results on an idle machine. All other figures are from four CPUs of a virtual machine with a load average of 20 to 45, which the nodes and the client shared. The CPU time of one binary varied by a factor of two within the hour,
so only the alternating runs can be compared.

## SCAN

The index has no keys, so `SCAN` reads each record. It did so one at a time, and now has 32 reads in flight. Keys a second from 1.5 million records of 2 KB, with a cold page cache and a Python client:

| | Before | After |
|---|---|---|
| `COUNT 1000` | 11,400; 11,700; 12,200 | 61,400; 60,700; 55,800 |
| `COUNT 100` | 9,200; 9,700; 12,000 | 38,600; 39,700; 40,800 |

At a load average of 45, and with an eviction each second, `scripts/bulk/measure-disk.sh` gave 4,300, 5,700 and 6,300 before, and 30,300, 51,700 and 28,000 after.
The node is busy for nine tenths of a core, because one connection's scan runs on one. Reading only the start of a record was not built, since the checksum covers all of it.

## A node's copy

The first guess was the flow window, but that allows 1.2 GB/s. The source filled one chunk of 256 KiB in each task, so its reads stopped until the engine had run the task's completion.
A quarter of its CPU time went to growing each chunk's buffer. A task now fills up to eight chunks in one buffer.

MB/s of a copy of 3.1 GB in 64 ranges from one voter, whose files were evicted every second:

| | Before | After | And with 48 reads in flight instead of 16 |
|---|---|---|---|
| Idle | 276; 198; 242 | 170; 288; 319 | 218; 302; 336 |
| The source's CPU seconds | 13.7; 17.9; 15.8 | 15.8; 10.7; 10.3 | 13.8; 11.1; 10.0 |
| With 10,000 writes and 1,000 checks a second | 103; 172; 165 | 180; 294; 148 | 207; 242; 128 |
| The source's check p99, ms | 11.8; 8.7; 7.9 | 11.2; 9.2; 15.9 | 15.1; 13.7; 19.4 |

The script gave 117, 176 and 151 MB/s before, and 138, 251 and 165 after. The deeper queue cost the checks more than it gained, and was not kept.

**One source misses 500 MB/s.** A range's records are scattered over all segments, so a copy is a sequence of small random reads. Half of the source's CPU time is now in their system calls, on one core.
An empty node [uses every voter](large-copies.md), so its rate is the sum. Reading many ranges in the order of the segments, [as an export does](change-stream.md#an-export-under-peak-writes), would make the reads sequential.
It was not built: no range would be complete before the end, and all would outlast the log and need a delta.

## Import and restore

Of the 100 µs that `import` spent on a JSON card record, 70 were in `encoding/json`, which validated each value twice. With `go-json-experiment/json`, and with the next batch parsed while one is sent,
it takes 36 µs. A sole voter on the same CPUs then loaded 30,200 keys a second instead of 15,900 (one run each, before values were compressed).

A node's profile is flat, so the cost of an entry was measured instead: 72 µs of user time for each `SET` through `valkey-cli --pipe`, and 20 for each key of an `MSET` of 30 (one run each).

| Batch | Verdict |
|---|---|
| One request for several slots of a range | Not built. Order, deadlines and refusals are defined for a request's one slot. It is the only option that would help untagged keys in random order |
| `MULTI` in the tools | Not built. Other clients would not gain, and each tool would have to split a rejected transaction |
| The node combines consecutive writes of a slot in bulk mode | Chosen. It already combined and split the writes of a repeated key, and the tools already send in slot order |

210,000 random values of 2 KB under 70,000 hash tags, into a sole voter:

| | Before | With batches |
|---|---|---|
| Import: the node's µs per key | 137; 150; 125 | 115; 112; 121 |
| Keys a second | 15,100; 13,800; 17,100 | 16,400; 16,500; 15,900 |
| Restore: the node's µs per key | 130; 113; 108 | 94; 78; 77 |
| Keys a second | 14,300; 16,900; 17,800 | 18,100; 22,800; 23,300 |

A restore gains more, because a file of a backup has the keys of one range. The preload of `bench` already sends one `MSET` for a card, in no order of slots, and gains nothing.
The test of the split found that `OOM` was not among its causes, so a delete failed with the new key beside it.

A rejected transaction was first halved, and its halves ran one after another. Under `OOM` at a site 300 ms from the voters, 46 of a batch's 64 writes then got `TRYAGAIN` after 15 s, deletes and overwrites among them.
The commands now run concurrently after a rejection, [also those of a repeated key](bugs/bulk-repeated-key-hides-oom.md).

**150,000 keys a second is not shown.** The node's two engines were busy for 50 to 90% of the time, and admission kept the rate there. They take a third of its CPU time, so the rate grows with the shards and nodes.
At the quieter figures, 60 µs in the node and 36 in the command, that rate needs 15 CPUs. Compression of card records adds three fifths to the node's part.

## Work that grows with the store

The timeouts of the node and the data tools, and the loops of cursors, repairs, expiry, digests and `SCAN`, were read. [An earlier list](store-at-full-size.md#work-that-still-grows-with-the-store) has those that remain. These were changed:

| Work | Problem | Change |
|---|---|---|
| A cursor's first read | It sorted all locations of the range, while a reader's timeout ran. A write could have to grow that slice | A counting sort by segment, and a slice for each page |
| Opening the snapshots of an export | One wait for the engine for each range, during which the changes to keep in memory grow | 16 at a time |
| The search for expired keys | It read a whole index page for one due key. With 8 million keys that expire within an hour, one second's search took 21 to 22 ms | A bound for each sixteenth of a page: 8 to 11 ms, for 64 bytes a page |

The search still loads one bound for each page, and `DBSIZE` repeats it for each range with a due key. Nodes that start together also start their digests together, so a holder can keep up to 32 cursors open until it has read them all.

## On an idle machine

`scripts/bulk/measure-disk.sh 1000000` and `scripts/bulk/measure-rates.sh 1000000`, three runs on 32 AMD EPYC cores with one virtual disk:

| | Result | Target |
|---|---|---|
| `SCAN`, keys a second | 76,000; 86,600; 77,000 | 60,000: met |
| The copy from one source, MB/s | 489; 533; 474 | 500: missed twice, by 2 and 5% |
| Import into three voters, keys a second | 50,700; 52,600; 59,100 | 150,000: missed |
| Restore | 53,700; 74,500; 75,000 | 150,000: missed |

The copy is at the limit of one source, described [above](#a-nodes-copy). The loads are at no known limit: the machine's CPUs were mostly idle, and the three voters shared one disk, to which each writes every value at least twice.
That is over 600 MB/s at these rates. A run with `TMPDIR=/dev/shm` would show whether the disk set them, and was not made.

### The roofline of a load

The same three voters loaded 200,000 or 300,000 keys four times on eight CPUs, at a load average of 70 to 240. The rates of those runs mean nothing, so only CPU time was used:
each process's from `/proc`, divided among its goroutines by `perf record -g` (three of the runs for a voter's). A busy machine inflates it, so the bounds may be too low.

| Resource | Import: µs per key | Its bound in keys a second | Restore: µs per key | Its bound |
|---|---|---|---|---|
| The command | 15 to 19, and 5 to 6 in Valkey | | 21 to 26 | |
| Each of three voters | 46 to 70 | | 42 to 61 | |
| All processes, on 32 cores | 181 to 217 | 147,000 to 177,000 | 152 to 202 | 158,000 to 210,000 |
| A voter's engines. The 1 GiB of `leasekv dev` gives it two | 16 to 19 | **108,000 to 122,000** | 7 to 8 | 240,000 to 270,000 |
| The one goroutine that reads a Redis source and submits its keys | 8 to 11 | **92,000 to 123,000** | | |
| Measured on the idle machine | | 51,000 to 59,000 | | 54,000 to 75,000 |

Three guesses at the cause of the measured rates were wrong:

- **The import's reader,** which alternates with Valkey through `SCAN`, `STRLEN` and `GET`. With its batches discarded it read 300,000 keys in 1.8, 1.9 and 2.5 s, and submitting adds 2 to 3 µs a key.
  That is about twice the measured rate, and a restore, which has no such stage, is little faster. So its stages were not overlapped.
- **The ramp of the bulk rate.** A throwaway test ran `bulkLimiter` with the engines' costs above and no congestion. It passed 50,000 keys a second after 0.6 s,
  and loaded a million keys at 99,500 a second for an import, and 185,000 for a restore.
- **The commands' window** of 128 MiB. It holds 53,000 of these keys, which carries 150,000 a second up to a latency of 350 ms.

**The loads are not at a limit:** an import reaches about a third of what the machine's CPUs allow, and a restore at most half. The cause of that gap is not measured. Two candidates remain, the shared disk and decreases of the bulk rate.
A queue at any voter lowers that rate, which then grows by only 4% in each round of 150 ms for 5 s. Also, a restore checks the whole backup before its first write, in a quarter of its CPU time.

The next step is a run on an idle machine with `TMPDIR=/dev/shm`, beside the nodes' log lines `work is queueing`. An import at 150,000 keys a second then also needs three or more shards, and a reader whose stages overlap.
With the three voters on one machine of 32 cores, that rate would take nearly all of its CPU time.
