# An applied write at a non-voter, and the reads beside it

**Problem.** At the [peak](all-the-sites.md), 70 of 80 nodes apply all 60,000 writes a second and answer 12,500 checks. An applied write took [17 to 20 µs](speed-limits.md), against a goal of 10.

**Roofline: 6 µs** for 2 KB, as a sum of profile entries that any design needs: 0.7 to decrypt, 0.4 for the socket, 3.3 for the file, and 1.4 for a copy, the checksum and the index.

**Method.** Three voters and two non-voters ran on five CPUs of a shared EPYC virtual machine, with Zipf 0.99 over 50,000 cards and data on a tmpfs. The non-voters had the two builds, and so the same load and noise.
Those CPUs carry only about 10,000 writes a second, and the voters refused some writes in most runs, with either build. Times are from `perf record`.
The merged profiles of 70 non-voters at the real peak (`5f78152b`) showed what that small cluster cannot: 10 million keys, a full cache, 40 leaders, and long lists of pending writes.

## Where the time went

| Part | µs per write, 2 KB, offered 20,000 a second | Share of a non-voter at the real peak |
|---|---|---|
| The engine: decoding, intents, watermarks, views | 4.8 | 18% |
| `Apply` | 2.5 | 6.6% |
| Collection | 1.5 | 2.8% |
| Summaries and hints | 0.8 | 2.5% |
| Checkpoints | 0.3 | 1.7% |
| Reads: decompression | | 13.5% |
| Reads: misses of the record cache | | 4.7% |
| Reads: the search for a pending write | | 2.3% |

The rest of the 20 µs was the transport, the WAN emulator and Go's scheduler. **Only readers decompress;** a holder stores the leader's bytes.
Omitting values that the same batch overwrites was not a gain to be had: the store already does it.

## Changes

Each row is the gain of that change alone.

| Cause | Change | Gain |
|---|---|---|
| A full cache [dropped a key whenever its value grew](bugs/record-cache-drops-growing-values.md), and compressed values differ in size | An item knows its own size, and a value that outgrows it gets a new one at once | Misses in a model of the peak: 45.3 to 45.8% before, 17.9 to 18.1% after. With the item's size alone, 22% |
| Each of the library's decoders has its own copy of each dictionary, and an event loop used the pooled decoders of all processors in turn | One decoder is preferred | The table below |
| Each shard of each leader trained a dictionary at the start of the load, so a holder used up to 80 | A range also changes to an equally good dictionary with a lower ID. That leaves one for each group of voters and shard | The table below. With three voters, 99.5% of the reads used one dictionary, instead of a third each |
| A value was read, verified and decoded again for its summary, and once more for its hint | The summary takes the index changes of recent batches from memory, and a hint is a copy of the summary | Summaries: 0.64 to 0.65 µs before, 0.14 to 0.16 after |
| `Apply` missed the processor's cache for each key, value and cached item, and wrote a header for each entry. Collection missed it for each moved item | Prefetches; consecutive updates of a range share a header | `Apply`: 2.18, 2.39, 3.55 µs before, and 1.82, 1.96, 2.15 after. Collection: 0.89 to 1.16 before, 0.55 to 0.82 after |
| A read visited every pending entry and intent of its range | Scheduled times rise with the index, so the ends of such a run bound all of it | `BenchmarkFindBlocker`: 3.3 to 4.2 µs before, 1.0 to 1.2 after. A run whose first write is overdue is still searched |
| After a roster change or a seal, each evaluation of the promises searched all pending entries for a change of the voters: 1.2% of a non-voter | The log remembers its last such entry | `BenchmarkEvaluateAfterRosterChange`: 600 to 870 ns before, 35 to 49 after |
| Each batch for the store had new arrays, and duplicate intents were decoded whole | The arrays are reused, and a duplicate is skipped after its position | Allocation: 1.08 to 1.33 µs before, 0.99 to 1.24 after. The engine's total did not change measurably |

Microseconds to decompress a card record, in three rounds. Each check of three values used a random dictionary, after a copy of 24 KB of cold memory:

| Dictionaries | Eight decoders in turn | One decoder |
|---|---|---|
| 80 | 11.6 to 12.9 | 7.5 to 10.3 |
| 16 | 9.8 to 10.9 | 4.7 to 5.8 |
| 1 | 5.0 to 5.7 | 4.3 to 5.0 |

In the small cluster, both changes together took decompression from 6.3, 7.2 and 7.5 µs a value to 4.6, 4.9 and 5.7.
**The real peak gained less than that table suggests.** In its next run, which also had other changes and less steal, decompression took 212 CPU-seconds instead of 263, and reads that missed the record cache 18 instead of 91.
Its number of dictionaries was not recorded.

All changes but the search for a voter change, against `5f78152b`, in three runs of two rounds: 20.7, 19.8, 16.0, 17.3, 21.7 and 20.3 µs per write before, and 19.5, 18.3, 15.9, 17.6, 19.8 and 20.4 after.

**Costs.** A range usually stores one or two more dictionaries of 16 KiB. The recent batches take up to about 5 MB, and a cached item 4 more bytes.
Writing a summary no longer verifies the values, so their damage in the page cache is found later, by a read, a digest, a collection or a start.

## Rejected

| Option | Result |
|---|---|
| A decoder of our own for the blocks that our encoder writes, with shared tables: the commit "Decode compressed values with shared tables", which "Remove the decoder of compressed values" reverts | 3.9 µs a value against 7.0 in a running node, but only 1.4 times as fast with warm caches. That gap pointed to the library's copies of the tables. It repeated 400 lines of the library's logic, in which a defect is a wrong answer |
| The library's assembly decoder, through a dictionary without content | Not built. That decoder refuses any dictionary with content, so each frame would have to repeat 16 KiB of it |
| A larger cache of plain values | Not built. At the peak a key is written 1.6 times for each read, so [most values are never read twice](block-encoder.md#the-cache) |
| The record cache admits at the first miss; at a write after a miss; at the first miss after a write; has twice the buckets | 18.0, 15.8, 17.2 and 17.0% of misses at the end of a longer run, against 17.5%. The best inserts 44% more bytes |
| Huge pages for the Go heap | Stalls in prefetches fell from 1.5 to 0.9 µs, but the engine's total did not change. One run, which the host's page faults disturbed |
| Summaries of 32 pending writes instead of 128 | The search gained what building them cost |
| An entry of 320 bytes whose searched fields share a cache line | 4.3 to 5.0 µs against 4.4 to 5.5: within the noise |
| Sorting the promises once, instead of scanning them for each index | Twice as slow: 4.3 µs against 2.2 |
| Profile-guided optimization, with the profiles of the real peak | 13.0, 13.2, 18.8, 17.8, 17.8 and 16.9 µs per write, against 13.5, 13.3, 17.4, 17.8, 17.9 and 17.0 |

## What stands in the way

**The goal of 10 µs is not met.** Of the 20 to 23 µs under `perf` at 10,000 writes a second, the store is now 3.0 to 3.5, and the engine 5.6 to 6.4. The transport with the emulator is 5.3 to 6.2, and Go's scheduler 5.0 to 5.4.
Those two are mostly a cost for each of 2,000 wake-ups a second, so they fall with the rate.

- **The engine has no large part.** Allocation is 1.0 to 1.2 µs of the whole process, and stalls in prefetches 1.3 to 1.4. A write still allocates its entry, its share of views and intents, and its payload.
  Readers use these without a lock, so reusing them needs each read to announce itself. That would gain at most the time of allocation and the collector's 0.3 µs.
- **Decompression** is still 13% of a non-voter at the peak. Over half of it is the library's Go loop over the sequences.
- **Checkpoints** are 2.4% there. The index and its copy take 64 bytes for each key, after every 88 bytes of card records for each key. A longer interval lengthens a start, and keeps garbage that collection may not touch.
- **A read from the disk** still takes the [goroutine](stalled-disk-reads.md) that gives it a deadline. It was not measured again.
