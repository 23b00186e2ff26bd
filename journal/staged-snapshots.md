# Staging the snapshot that starts an epoch

**Problem.** One lost disk of five during `recover --if-lossless` lost 200 of 200 acknowledged freezes (real processes, 3 of 3 runs that reached the fault). Three voters had the freezes. One began the epoch,
the other two started to install its state, and then the first lost its disk. An independent tester (a model) reproduced this from a lead.

A snapshot overwrites the keys in place, so the copy is unusable from the first chunk to the last. [That is safe](bugs/voter-clears-copy.md) if a majority has committed the snapshot's position without the receiver.
Nobody has committed the start of an epoch. The simulator's check `too-few-copies` missed this, because it forgot the last applied entry whenever an epoch began.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Install at one acceptor at a time | With three voters there is only one other acceptor |
| Send an acceptor the missing entries | The source may be a non-voter without a log, or have only orphaned keys. It needs a new message, so it would not help during an upgrade |
| Collect the snapshot in memory, and apply it as one update | An update has at most 32 MiB, and a purged tombstone turns any delta into a whole range |
| Write the keys under a second range ID | Records, checkpoints and repair requests name their range, and a cluster may use all IDs |
| Stage every snapshot of a voter | It doubles the writes of each catch-up and needs space for two copies, although a majority has the position |
| **Stage only the start of an epoch, in a redo file** | Chosen. It changes no message and no existing file format |

The store syncs the file, reads it back, applies it, syncs its log and removes the file. The first update marks the range as incomplete, as it does in place. A start that finds this mark applies the file again.
One that does not find it has the whole old or the whole new copy, and deletes the file. So no rename is needed, and an earlier release, which ignores the file, sees an ordinary interrupted snapshot.

## The other ways to give up a copy

| Path | Why it is safe |
|---|---|
| Any other snapshot | The voter first applies its own log, so a majority has the position without it |
| The source stores its log as the epoch's state | It keeps that log until the state is durable |
| A paused store discards a range | A majority has committed an entry beyond its log, and another voter serves the range |
| A digest differs | A majority has agreed on another digest, and so has a copy |
| A divergent epoch is replaced | The order comes from a voter with a lease |
| An old voter meets a later epoch after a power loss | **It was not safe.** The voter reported only its store's position, which could be a prefix of the epoch although its Raft log had committed writes that the epoch lacked. It then took a delta and dropped the log. It now reports the log's position, so the operator must choose (`later-epoch-returns-to-four-disk-snapshots`). Random seeds found this only after [four logs could resume a range](log-quorum.md); reading the code had missed it |

## Results

The same steps on real processes now keep all 200 freezes, and need no `--accept-data-loss` (3 of 3 runs). `TestPowerLossLeavesAllStagedUpdatesOrNone` crashes the store before every file operation of a commit and of its redo.
The scenarios `source-of-*` cover three and five voters with deltas and whole snapshots. At first they missed the mutation for whole snapshots, because an uncompacted log can rebuild a cleared store.

**Cost,** not measured. A snapshot of one chunk is one atomic update, and costs nothing. A larger one is written twice, needs free space for both, and takes about five syncs, during which the shard applies no other update.

With one range, a delta of 100 MB and 150 MiB free, both acceptors filled their disks and could not restart. After space was freed, a second `recover` kept all 200 freezes. `b1d367f` recovered at once,
and so did the same data in 64 ranges (one run each). Deleting the file at such a start would give up the copy.

## Disk space

That failure had two causes. The pause was checked once for each `Apply`, but the last chunk writes the whole file again. And a redo began at the first update, so it needed a third copy.

| Option | Verdict |
|---|---|
| Install in place if the disk is short | It gives up the copy, which staging exists to prevent |
| Punch holes into the applied part of the file | It would need only one copy, but an earlier release could not redo such a file, and not every file system supports it. Not built |
| Let the redo skip the writes that the store has | Equal keys do not show whether the `Clear` was applied |
| **Reserve the commit's space, and mark its progress** | Chosen |

The last chunk now waits until the file's size is available above the threshold of the pause. The node is `storage_paused` meanwhile and names the missing MiB, and a restart finds the previous copy.
During the commit the rest stays reserved, so the Raft log and garbage collection do not take it. After each 32nd of the disk reserve (4 to 32 MiB) the store syncs, and appends the offset to the file.
A redo starts at the last such mark. If another process has filled the disk, it writes nothing and names the missing bytes.

The marks cost about three syncs each, not measured. Recovery still needs space for two copies of the snapshot, where `b1d367f` needed one.
