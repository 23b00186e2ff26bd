# Hashes

## Problem

A card's status, limit and counters had to be separate keys, or one string that a client rewrote under `WATCH`. Sites that changed different parts of such a string
aborted each other, and `import` rejected every hash of a Redis source.

## One record for each hash

A record for each field would make a write small, but `HGETALL`, `DEL` and expiry would then need the list of fields. The store's index is a hash table without
range scans, and the leader loads a request's records before it evaluates it. That design was not built. With one record, leases, intents, `WATCH`, renewals and
snapshots need no change. Admission already charges an entry that is larger than its request, as it must for `EXPIRE` of a large string.

The cost is that each write sends the whole hash to every site. The limit is 1 MiB, as for a string, so no buffer or queue has a new largest record.

The layout is a table of 32-bit offsets followed by the sorted fields. A lookup is a binary search in the stored bytes, and an update copies the blocks between the
changed fields. Offsets of 16 bits would save two bytes a field, but limit a hash to 64 KiB. A hash has only one encoding, so digests and `restore` compare bytes.

## Measurements

CPU of the node for a check of three values: one node on two cores, 100,000 cards with uniform traffic, 16 connections of `valkey-benchmark`, three alternating runs
on a shared machine.

| Pipeline depth | `MGET` of three keys | `HMGET` of three fields | Ratio of the medians |
|---|---|---|---|
| 1 | 16.4, 14.8, 15.7 µs | 14.5, 14.5, 14.1 µs | 0.92 |
| 32 | 3.51, 3.19, 3.13 µs | 1.85, 1.89, 1.83 µs | 0.58 |

By size, from one run each. The first two columns are `BenchmarkHashCommands`.

| Fields | `HMGET` of three, without allocation | Evaluation of `HSET` of one | Node's CPU for that `HMGET`, one key, depth 32 |
|---|---|---|---|
| 3 | 0.13 µs | 0.9 µs | |
| 100 (3 KB) | 0.23 µs | 3.6 µs | 1.5 µs |
| 30,000 (920 KB) | 0.52 µs | 760 µs | 25 µs |

The store copies a whole value for each read, which is why a large hash is slow although its lookup is not.

Reads had assumed that every argument is a key. The guess that passing the arguments would be free was wrong. `BenchmarkLocalRead`, minimum and median of 60 alternating runs:

| | `GET` | `MGET` of three keys |
|---|---|---|
| Before | 393, 440 ns | 607, 694 ns |
| With arguments and type checks | 402, 463 ns | 614, 684 ns |
| And `FindSpec` without the map for the commands of a check | 362, 434 ns | 551, 616 ns |

## Smaller decisions

- **Work limit.** A transaction of 20,000 small `HSET` or `APPEND` commands could copy 20 GB between two lease renewals. Evaluation counts copied bytes, and fails above 64 MiB.
  Bulk mode combines at most 64 such commands, instead of 1,024, so a load of one hash by single fields is slower than it could be.
- **Floats** use `big.Float` with the 64-bit mantissa of x86's `long double`. With `float64`, 0.1 + 0.2 would differ from Valkey's 0.3.
- **`HSCAN`** returns one page. An index is no stable cursor while fields are inserted, and each page would load the whole record.
- **`SCAN TYPE`** runs `TYPE` for each key of a page. A filter in the store would save those reads, but change the requests between nodes.
- **Reads before cluster version 9.** A node of `b1d367f` cannot decode a new read either, so a read that is not local is refused like a write.
- **Restore and import** send the encoded hash in one command. `DEL`, `HSET` and `PEXPIREAT` in a transaction could not be conditional, and could exceed the argument limit.
- **JSON Lines** has the member `fields`. `b1d367f` would import an object in `value` as a string, and it rejects a line without `value`.
- **Old readers of the change stream.** A response has no way to report an error after it has begun. The node ends it before the first hash, and for a minute answers
  that user's requests for that pattern with status 400, unless they declare support for hashes. `changes` of `b1d367f` then exits with the reason in about a second.
- **Backups** get format version 2 with their first hash. With only a new record kind, `b1d367f` would report the backup as damaged.
- **Simulator.** Its model has integer registers, and new forms would change the run of every seed. A separate test adds one sequential client to random runs, and compares
  each reply with a local evaluation. It does not cover concurrent writers of one hash. Replies are checked against a real Valkey instead.
