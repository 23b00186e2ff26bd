# Backup, restore and import

The cluster had no backup and no way to load data. These commands are clients of the [change stream](change-stream.md) and of the ordinary write path.
Unless a row says otherwise, it ran on 12 CPUs of a 32-core machine whose load average from other work was 30 to over 300. The nodes, Valkey, the workload
and the command shared those CPUs. Values have 2 KB.

## The state at a time, in bounded memory

| Option | Verdict |
|---|---|
| Replay every change into the cluster | Not built. It shows clients old states, such as an unfrozen card, and gives no dry run |
| For each range, read its changes newest first with a set of seen keys | Not built. A follower commits each second, so a day is 44 million objects or ranged reads. Memory grows with a range |
| Group keys, record addresses and value hashes in a partitioned temporary file, then read the winners | Chosen. The first pass is the verification that must precede any write anyway. The live keys join the same table, which gives the dry run, the deletions and the skipping of equal keys for a target of any shape. `verify` and `prune` are the same two passes |

Numbered manifests were rejected, because losing the newest one silently gives an older backup. One manifest is replaced with a lock or `If-Match`, and each run
first writes its ID there, which fences off earlier runs and makes their uncommitted files safe to delete.

A range forgets its tombstones after about a minute, so with expiring `ONCE` keys a nightly backup would always have been whole. Such a range now lists its
unchanged keys without values. With no retained history, a backup of 201 MB grew by 27 MB for 13,000 new keys and 20,000 forgotten deletions.
A follower on world8 at 600 writes/s was 0.7 s behind at the median and 1.4 s at most.

## Never replacing a later write

Comparing a key's version with the log index at the start is enough only for existing keys. An absent key has the range's tombstone floor as its version, so in
a long restore every deleted key would look newly deleted. The restore therefore follows the deletions, and `SETIFUNCHANGED` takes a second index for absent keys.
One index that advances on a retry would have been wrong: it can pass a write that followed the first attempt. A restore that was held for 135 s, across
a purge, created 19,903 keys and skipped exactly the three that had been written meanwhile.

A second run of an interrupted restore undid the writes that the first had skipped. `--checkpoint-file` keeps the first start.

## The rate of bulk writes

Capacity is `bench --load-only`, with blind `SET`s from every site. Keys a second, including the start of a new cluster, with one engine in a node:

| Cluster, keys | Capacity, 3% too high | Import | Restore |
|---|---|---|---|
| world8, 200,000, writer at one site | 16,100 | 15,800 | 15,100 |
| world8, 400,000, writer at eight sites | 13,600 | 15,600 | 19,200 |
| world40, 60,000 | 2,280 | 2,300 | 2,710 |
| Three voters, 500,000 | 25,100 | 19,100 | 22,300 |

From one site, world8 stayed flat at 20,000 a second, which we attribute to one node's memory for writes in flight. From eight, a restore reached 31,000.
The import gained nothing on this machine.

Three voters missed 80%. Seconds for an import:

| Variant | 250,000 keys, one engine | 400,000 keys, several engines |
|---|---|---|
| Capacity | 10.3, 11.8 | 9.4 to 10.6 |
| Import | 16.8, 15.4 | 13.4 to 19.9 |
| Without sorting each connection's queue by slot | 18.4, 18.6 | 21.6 |
| At normal priority | | 19.0, 17.2 |
| With a window of 32 MiB; from one site | | 14.9; 14.9 |
| With `--overwrite`, a blind `SET` | | 10.5 |
| The leader loads records in shared tasks | | 12.2, 11.9, 12.3, alternating with 15.1, 14.9, 13.4 |

The first guesses, the low priority and the growth of the admitted rate, were wrong or minor. `SET NX` cost its leader one task and one engine call for each key.
With shared tasks, 800,000 keys ran at 37,300 a second, a restore at 52,800, and the capacity was 46,200.

Halving the window to 128 MiB took the peak memory for a million keys from 372 to 277 MiB for an import, and from 709 to 513 MiB for a restore.

## Beside the purchase workload

The worst site's check p99 in ms, on world8. No check or write failed in any run. The target of 5 ms is not met here, and a quiet machine is untried.

| 15,000 reads/s | No job | Import | Backup | Restore |
|---|---|---|---|---|
| Admission by congestion alone; 14,000 keys/s | 2.9 | 13.3 | 4.0 | 22.0 |
| Leaders slow bulk writes that delay reads; 3,700 to 4,700 keys/s | 4.0, 3.5 | 8.8, 6.0 | 5.2, 5.2 | 8.4, 7.1 |

With TLS, 30,000 reads/s, and the backup on two CPUs of its own at 110 MB/s, its site had 6.7, 4.7 and 5.4 ms, alternating with 5.6, 2.5 and 3.3 ms without it.

## A gap after a crash of all nodes

About one such crash in six ended a current reader with "no longer retained". The last entry had been visible at few nodes, the others skipped it with a
snapshot, and the reader gave up after three sites. A snapshot's source is a voter that has applied the entry, so the voter sites now retain the history too, and the
reader asks every retaining node. 32 crashes then gave no gap. The voters write each entry once more while there is a reader; that cost is not measured.

The mass-delete test once found a gap of 1.5 s after a partition of one of four sites, of which three retained. That fits the same cause, but was not reproduced.

## Wrong tests

- The first fault of the mass-delete test hit the workload's setup, which needs every node. It now waits for the workload to start.
- An import from a Valkey cluster seemed to lose expiry times. In all four failures of 27 runs, the source itself lacked them: the cluster client had resent
  a refused `SET` after its `PEXPIREAT`.
- The random model test missed four of eleven mutations. `recorder_test.go` scripts those.
