# Compression with trained dictionaries

**Problem.** 300 million records of 2 KB are 600 GB at every site, and 60,000 writes a second send 1 Gbit/s to each. A record of 2 KB has little redundancy of its own,
but shares its field names and vocabularies with all others. The goal was a third of the bytes (half with 40% ciphertext), for about 20 µs more on a check of three values,
and at most 3% more CPU for random values.

All times are from five CPUs of a shared AMD EPYC virtual machine. Repeated runs differ by up to 40%.

## The codec

Trained on 1,024 records of `dev/cardrecord` unless stated, and measured on 5,000 others. The sizes of zstd with a dictionary include this format's header of 10 bytes,
and its compression times include a verifying decompression.

| Codec | Ratio | With ciphertext | Compress µs | Decompress µs |
|---|---|---|---|---|
| zstd fastest, no dictionary | 2.16 | 1.29 | 25 | 6.6 |
| s2, dictionary | 2.12 | 1.46 | 6.7 | 2.0 |
| s2 better, dictionary | 2.21 | 1.49 | 35 | 3.4 |
| zstd fastest, the library's trainer (1.2 s) | 3.09 | 1.85 | 44 | 6.0 |
| **zstd fastest, shared substrings of 512 records (0.07 s)** | **3.36** | **1.92** | 45 | 5 to 7.6 |
| The same, 2,048 records (0.4 s) | 3.40 | 1.93 | 33 to 49 | 5.1 |
| zstd default, shared substrings | 3.45 | 1.94 | 92 | 7.1 |
| zstd better, shared substrings | 3.50 | 1.95 | 188 | 5.0 |

Only zstd with a dictionary reaches a third. s2 has no entropy coder, and much of a record is hexadecimal and decimal digits.

**Half with ciphertext is missed, and is close to the limit.** The 820 base64 characters hold 615 bytes. If the other 1,228 bytes shrank by 3.4, the ratio would be 2.1, but they have
the record's identifiers, and both parts share one Huffman table. Four times the CPU gives 1.95.

## The trainer

The library's trainers build a dictionary from pieces of samples, and give no bound on how few samples contain a piece. A dictionary outlives the cards that it was trained on,
so this one starts at each frequent string of 8 bytes, and extends it only while 16 samples contain the whole result. Joining overlapping frequent strings would not do:
a given name and a family name can each be common, and the pair unique. The guess that this costs ratio was wrong; it gained 9%.
Ending a substring when it has lost half, three quarters or 15/16 of its samples gave 3.30, 3.35 and 3.36, so only the bound of 16 remains.

Samples have distinct hash tags, so one card with a thousand keys counts once. Data under a single hash tag therefore gets no dictionary.

**A failure.** The first sampler took the first value of each tag. A preload writes a card's three records with one `MSET`, so every dictionary was trained on freeze records alone, and
the ratio was 2.82 for 16 million keys. Retraining had the same bias. Reservoir sampling within each tag gives 3.30 on that load, whose records have 48 more random digits.

## Where a dictionary is stored

| Option | Verdict |
|---|---|
| One record for the cluster | A range would depend on another for its reads and its forced recovery, and a region's substrings would leave it |
| The range's metadata | It is rewritten at each seal and roster change, is limited to 64 KiB, and an orphaned copy has lost it |
| A hidden key for each dictionary | `DBSIZE` would need a list of them |
| **One hidden key with all dictionaries of the range** | The log, snapshots, deltas, digests, record repair and forced recovery carry it with no new code. A change rewrites up to 256 KiB |

The invariant is that after every entry this record has the dictionary of each compressed record. The order of the log gives it, so a leader uses a dictionary without waiting for its commit.
A value names its dictionary by a hash of the content, so a reader's cache needs no invalidation after a snapshot or a recovery.
The cost: if every copy of this record is damaged, all compressed values of the range are lost, and not one key.

The daily digest already reads each range at a known index, so it also lists the dictionaries in use. Reference counts would need the old value at each blind write.
An unused dictionary is first marked, and deleted 24 hours later, because the change history may still have its values.

That rule missed the history of a range that has moved: its former holder has deleted the record. The dictionary was still cached in most tests, but after a restart `changes` failed with a gap.
Before a range is cleared, the history now writes its dictionaries to files of their own. Plain values in the history would cost a decompression for each write at each retaining node, and three times the space.

## Where values are compressed

At the leader. Compression at the origin would also shrink one of the 40 WAN copies, but the leader would have to verify the dictionary against its log, and decompress for `ONCE` and each comparison.
Arguments are compressed outside the engine while the proposal waits. The engine itself compresses computed values and urgent writes, up to 128 KiB for an entry.
The workers first waited for their completion at the clients' priority, as reads do. A busy engine would have limited each to one batch a turn, so they no longer wait.
A range's trial of a dictionary also runs in the engine. With 1,024 ranges at one leader it took 30% of the node's CPU in the first ten seconds of an import, so it now compresses every fourth value.

**A failure.** Values were decompressed onto the end of a read's buffer, and zstd counts that buffer's length toward its memory limit of 64 KiB. No test read more at once, and an `MGET` of over 64 KiB stopped the node.
A comparison of random commands with Valkey found it in seconds.

## Results

[benchmarks-components.md](../docs/benchmarks-components.md#compression) has the current figures. For random values, alternating runs gave a voter 0.72, 0.69 and 0.70 cores without compression
and 0.83, 0.76 and 0.77 with it. The non-voter, which only tests one byte of each record, also rose by 2 to 12% in those runs, so they cannot resolve 3%. In a profile of a voter, the added functions are 0.25%.

Before the sampler's fix, three alternating runs of 5,000 checks a second gave a non-voter 0.35, 0.33 and 0.29 cores without compression and 0.50, 0.40 and 0.41 with it, or 23 µs more for a check.

**The store misses a third, because only values shrink.** One node was loaded by `leasekv bench --keys 900000 --values VALUES --load-only`, which writes 870,000 keys. Bytes for each key, in one run:

| | Random | Card records | With ciphertext |
|---|---|---|---|
| The value | 2,048 | 626 | 1,075 |
| The key, the record's header, and the dictionaries | 79 | 81 | 81 |
| The two copies of the index's checkpoint, and its summary | 64 | 64 | 63 |
| Ratio of the whole store | 1 | 2.84 | 1.80 |

A third of the whole would need a ratio of 3.5 for the values. Only the codec's slowest setting above reaches that, for four times the CPU time, and on this load it would start from 3.26 instead of 3.36.
The 2.6 of a store with 145,000 keys is lower still, because the values from before the first dictionaries stay plain.

## Not done

- **Fewer dictionaries at a holder.** A decompression takes 6.6 µs with one dictionary, 7.3 µs with 16 and 14 to 17 µs with 128 (`BenchmarkManyDictionaries`). A leader's ranges share one,
  and a leader without one takes that of any range that it holds. But leaders that start a bulk load together each train their own. Switching to the lowest ID among equally good ones
  would divide their number by the voter count, for a second dictionary in most ranges.
- **The encoder's reset.** The library copies a table of 256 KiB for each value. That is a fifth of a compression in the benchmark, and 44% in a running voter, whose caches are cold. [A later encoder](block-encoder.md) has no reset.
- **Values above 64 KiB** stay plain, because an event loop would decompress them.
