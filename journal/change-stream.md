# The change stream

Backup, point-in-time restore, export and the audit of writes need three things: a time for each write, a history, and a proof that a cut is complete.
None may cost much when nobody reads. All figures are from a shared 32-core machine with a load average near 30, on 12 reserved CPUs:
three voters and one non-voter, 40 ms apart, 512 ranges, tmpfs.

## Proving a cut complete

An entry with a timestamp before T can stay in a minority's log for any time, and commit later. So no holder can know that all such entries have arrived.

| Option | Cost | Result |
|---|---|---|
| A marker entry in each range for each cut | At 4,096 ranges and five cuts a second, 20,000 entries a second to 40 sites | Not built |
| A closed timestamp in the lease stream | A new rule for every election | Not built |
| The lease alone, and a later time for a late entry | No message | Chosen |

The lease proves that an unknown entry was not visible before T. Any time between a command's start and its first visibility is a valid linearization point,
so the reader gives such an entry T + 1 ms. Two readers may therefore see different times for one late write. With a reader, an idle node used 4.5% of a core instead of 2.8%.

## Timestamps

A scheduled entry already has a suitable time. An unscheduled one waits for its timestamp before it is visible. Delaying only the reply would let a client read
one write and then make another with a lower time.

The simulator requires that each change's time lies within its command. It found three mistakes:

- A leader whose visibility interval was unbounded used `earliest`. Asymmetric paths are enough to cause that. The expiry interval stays bounded without any clock source, so leaders use it.
- A leader without a witness used its system time. A wrong one moved a cursor 77 hours ahead. It now repeats the previous timestamp.
- A write that follows a seal is scheduled at its key's deadline, which can precede the command. It now gets a timestamp of its own.

It also found that a cursor from an abandoned epoch with a higher number counted as "ahead" for ever. With a lease, a position that is neither committed nor announced is in another history.

The store has no time for each key, which would take 8 bytes a record and a new disk format. The log index that each record already has serves
`SETIFUNCHANGED` and incremental snapshots.

## History

The Raft logs last 10 to 20 s and exist only at voters. The value log has no times or users, and is collected within seconds under overwrites. So the history is a separate log.

The first version copied every entry into memory on every node, so that any node could take over a reader. A microbenchmark gave 0.3 µs for 2 KB, and 2.4 µs with files.
That guess was too low. CPU per write of the non-voter at 10,000 writes/s, in alternating runs:

| History | Without it, µs | With it, µs |
|---|---|---|
| Always, in the Go heap (against the commit before the stream) | 87.5, 83.8, 91.5 | 91.0, 89.7, 99.8 |
| The same with a reader and files | | 98.7, 100.5, 103.0 |
| Always, outside the heap (against the same commit without the hook) | 75.7, 72.0, 74.3, 72.8 | 80.2, 76.0, 75.7, 74.3 |
| Only for readers, with none present (likewise) | 59.5, 62.7, 68.3, 66.7 | 62.0, 65.7, 68.3, 66.7 |

The mean cost fell from 5.9 µs to 2.9 and then to 1.4, which is below the drift between runs. A reader now asks three sites to retain, and [also the voters](backup.md#a-gap-after-a-crash-of-all-nodes). If all of them lack an entry, it gets an error.

Files are written before the store's batch, on the same queue. A background writer would lose its last interval whenever the process is killed, while the store keeps those entries.

## Snapshots

Each site ran 2,000 checks a second with TLS, while a reader took snapshots of 300 MB repeatedly. Another site is the control, because the machine's noise exceeds the effect.

| Processors | Pacing | MB/s | Check p99 at the reader's site, ms | At the control site | At the reader's site without the reader |
|---|---|---|---|---|---|
| 2 | None | 300 | 5.4 | 4.5 | 3.4 |
| 4 | 200 MB/s | 201 | 3.0 | 2.7 | 2.9 |
| 2 | 200 MB/s | 206 | 8.8 | 6.7 | 3.9 |
| 1 | 200 MB/s | 55 | 10.4 | 10.2 | 5.8 |

These are single runs. In the last two, the generator's own p99 lateness was over 4 ms, so they do not show what pacing gains. It stays as a bound on what readers take from a disk.

An export could spool snapshots and changes to disk and merge them, which needs space for all data. Opening all snapshots first leaves only the changes of that moment
to keep in memory. The price is that an export cannot continue at another node.

## An export under peak writes

The export read its open snapshots range by range. Every range has records in every segment, so no segment was freed before the last range. At 30,000 writes a second, collected
segments accumulated at 110 MB/s. On a disk of twice the data the export failed at 77%, and new keys got `OOM`. The export's duration and the free space both grow with the data, so no size was safe.

| Option | Verdict |
|---|---|
| Open a few ranges at a time, as a backup does | Not built. A cut at the start needs the old values of the ranges that are not open yet. A cut at the end needs a second line for some keys, or a copy of all data at the client |
| Send a key's old value when it is overwritten | Not built. It needs the least space, but adds a queue and a read to the store's write path |
| Read all ranges in the order of the segments, and collected segments first | Chosen. No format changes, and the reads become sequential |

With 2.5 GB on tmpfs, 15,000 uniform writes a second and three CPUs, the export took 16 s and kept at most 60 MB, without a trend (one run).
The reader must take the live records of the collected segments, which are about as many bytes as the writes. A slower one still fills the disk, so the node's limit stays.
That limit was the reserve, which is below the point where new keys are refused. It now includes the garbage that the store may yet accumulate.

A cursor sorted all its locations before the first record. A counting sort by segment replaces that, and each segment's records are sorted when it is read.
A backup's first request had 16 ranges, which is 10 GB at the full size. It now has one, and later ones grow up to eightfold.
