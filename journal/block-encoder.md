# An encoder of zstd blocks, and a cache of plain values

**Problem.** On separate machines at the peak with card records, decompression was 17% of a non-voter's CPU time, and compression 11% of a voter's. In a running voter a value took 79 µs to compress,
against 35 in the benchmark. A third of that was the library's reset: it keeps the dictionary and the value in one index of 256 KiB, and copies that for each value, which also empties the second-level cache.

## Options

| Option | Result |
|---|---|
| Avoid the reset through the library's options | Not possible. It restores only the changed parts of the index, but a value of 2 KB changes most of the 512. Its higher levels have larger indexes |
| The library's assembly decoder | Not possible: it refuses any frame with a dictionary. The Go loop that runs instead is half of a decompression |
| A decoder of our own | Not built. A defect of a decoder is a wrong answer, whereas every encoded value is decoded and compared before it is stored |
| **An encoder of our own, with the library's decoder and Huffman coder** | Below. The stored format is unchanged |
| **A cache of plain values** | Below |

## The encoder

The dictionary's indexes are immutable and shared, and a value has a small one of its own. Sequences use the dictionary's tables, or the predefined ones, so no reader builds a table for them.
Literals have four Huffman streams from 256 bytes on, where the library uses one up to 1,024.

`go test -run '^$' -bench Codec ./internal/storage/compression` on two CPUs of a shared EPYC virtual machine. The builds took turns, five times. Compression includes the verifying decompression.

| Variant | Ratio | Compress µs | Decompress µs |
|---|---|---|---|
| The library | 3.36 | 33-45 | 5.4-6.3 |
| One index of the dictionary, matches from 5 bytes | 3.07 | 25-28 | 4.7-7.7 |
| From 6 bytes | 3.27 | 22-31 | 5.1-6.7 |
| That, with an index four times as large; with less skipping; with tables trained at a higher level | 3.28; 3.27; 3.25 | 19-24 | 4.1-6.2 |
| That, without trying a new Huffman table for under 1,024 literals | 3.27 | 16-27 | 4.1-6.9 |
| **That, with a second index of 16-byte prefixes** | 3.35 | 16-26 | 4.0-6.5 |
| The same from 8 bytes | 3.35 | 15-21 | 3.8-4.9 |

The first and the last two rows are from one run, and the others from an earlier one, in which the library took 32-38 and 4.9-5.8 µs.

My guess for the lost ratio was that the tables were trained with another match finder. It was the single index instead: many substrings of the dictionary start alike, so 40% of the matches only continued the one before.
Matches from 8 bytes are best for cards, but lose on other text. These are the ratios of the library and of this encoder, each with a dictionary trained on other pieces of the same text:

| Pieces of | This journal | Go source | Concatenated cards |
|---|---|---|---|
| 256 bytes | 1.67; 1.66 | 1.86; 1.85 | 2.47; 2.52 |
| 2 KiB | 2.06; 2.05 | 2.67; 2.63 | 3.37; 3.35 |
| 16 KiB | 2.17; **2.01** | 2.77; **2.59** | 3.49; **3.28** |
| 2 KiB, matches from 8 bytes | 2.06; 1.91 | 2.67; 2.44 | 3.37; 3.35 |

**The cost: values of 16 KiB are 6 to 8% larger,** presumably because they would repay tables of their own. A second encoder for them did not seem worth its code.

## The cache

The key is the dictionary and the compressed bytes, so no write, snapshot or recovery invalidates anything. Hot cards are also written often, which bounds the gain.
A Monte Carlo model of Zipf 0.99, with one version of a key in each step of the grid, gave these shares of hits, and of reads that copy a value into the cache:

| Cards; checks and writes a second | 512 slots | Admitted at the second miss | 4,096 slots | Admitted at the second miss |
|---|---|---|---|---|
| 50,000; 12,500 and 30,000 | 28%, 72% | 26%, 7% | 41%, 59% | 32%, 11% |
| 100 million; 12,500 and 60,000 | 13%, 87% | 12%, 4% | 19%, 81% | 14%, 6% |
| 100 million; 12,500 and none | 14%, 86% | 21%, 1% | 25%, 75% | 28%, 3% |

Size gains little, so the cache has 1,024 slots and admits at the second miss. **At the peak it should save only about an eighth of the decompressions,** and nothing with uniform keys.
A benchmark of checks without writes overstates it.

## In a running node

`VALUES=cards scripts/compare-edge.sh` on eight CPUs of a shared machine, with 20,000 cards and 6,000 writes a second. The builds took turns; a third round was disturbed by another benchmark, and is left out.

| | µs per check, without writes | Cores with writes | µs per write at a voter |
|---|---|---|---|
| The library | 63, 63 | 1.07, 1.09 | 126, 133 |
| The encoder | 65, 76 | 0.94, 1.14 | 106, 133 |
| The encoder and the cache | 53, 56 | 0.94, 1.03 | 122, 134 |

**These runs do not resolve the encoder's gain,** which would be 3 µs for a check and 6 or more for a write. They show the cache's only without writes. [The runs against b1d367f](speed-limits.md) have the final figures.
