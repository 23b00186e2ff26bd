# Voters with full disks

## Problem

Voters hold the same data, so their disks fill together. Three outages had one cause: leaders proposed without knowing the voters' space, and a voter that ran short blocked its Raft log.

| Outage | Mechanism |
|---|---|
| [Reads and deletes fail](bugs/paused-majority-fails-reads.md) | An entry is announced but never commits, so it blocks its keys. A restarted node's roster entry does not commit either |
| [The log fills the disk](bugs/raft-log-fills-small-disk.md) | Only memory limited the writes in progress, and only further entries freed compacted segments |
| [Recovery stops](bugs/paused-voter-blocks-recovery.md) | Answers waited behind entries that waited for space |

## Design

Space is checked before an entry is accepted, and never afterwards.

- **Floors.** Each use of the disk leaves space to the more important ones ([the table](../docs/storage.md#full-disks)). One `capacity.Ledger` for all shards subtracts the accepted entries from the last measurement.
  A share for each shard would refuse a value of 1 MB for good on a disk of 150 MiB with eight shards.
- **Reports.** A voter sends its budget with each lease renewal. A leader refuses at arrival, which takes no space, and again after evaluation, since `EXPIRE` can make a large entry.
  A report is out of date by a round trip, so the leader counts its proposals of the last few round trips against an equal share of it.
- **The voter checks too.** Reports only avoid stuck entries. A voter of the minority, which no leader waits for, protects its floors by itself.
  A paused voter logs entries only if they cannot commit without it; otherwise they would take the space that garbage collection needs to end the pause.
- **The log shrinks.** Within the margin it uses segments of 512 KiB, and rotates at a compaction.
- **A preallocated file** counts as available space, so another program cannot push a node below the floors. It grows with the data, because garbage collection must copy a whole segment before it frees any.

This removed the log's wait, its allowance during a pause, and the guess of a peer's pause from its health.

| Option | Why not |
|---|---|
| A preallocated ring for the Raft log | Deletes also need the store and garbage collection, and a start needs new files. One file serves all of them |
| Deleting the reserve file when the disk is full | The program that filled the disk takes that too. The file gives up one write's size plus 256 KiB at a time |
| Metadata that overtakes waiting entries | It reorders the durable state of R6 and R8 |
| A memory budget capped by the disk's size | Tried earlier: it refused up to 114 of 248 writes without a shortage |
| A limit on the log's queue alone | Tried earlier: a paused leader kept its ranges among slow voters. It now ranks as one that is leaving |
| Refusing only by an entry | Clients that retry would use up the space of the deletes |

## Results

Three voters ran as processes on three shared CPUs, with a `memory_limit` of 2 GiB. Each cell is one run. After each load came five `DEL`s, 200 reads and five `SET`s, and the same after a reboot of all voters.

| Case | Before | After |
|---|---|---|
| tmpfs of 150 MiB, eight shards, filled until `OOM`; 24 clients then pipeline eight overwrites of 1 MB | All voters paused, with logs of 86 to 102 MiB. Every later write was `UNCERTAIN`, and the reboot left the cluster unready | No pause afterwards, and every later command succeeded. 449 overwrites succeeded, against 54; 3 were `UNCERTAIN`, against 179. ext4 of 170 MiB was similar |
| tmpfs of 400 MiB, which another program fills twice a second under overwrites of 30 KB | The same outage | 3 of 16,784 writes got `TRYAGAIN`, and every later command succeeded. On ext4 and XFS no command failed |
| The same, but the program never waits | Not run | It drained the file to the floor of writes, which then got `OOM`. Reads, deletes and the reboot succeeded |
| The moderate load that a capped memory budget refused | | 0 of 288 refused |
| One voter pauses under overwrites of 1 MB, and the other two reboot | Not run | Ready after 4 s |

`TestVotersRebootAfterAnotherProgramFillsTheirDisks` (tag `long`, as root) has the second case without the load. One simulator seed in eleven moves every node's space across the floors.

**Cost.** Each node occupies 64 to 512 MiB more. Within the margin, a holder that is over a second or two behind needs a snapshot, which makes its writes in progress `UNCERTAIN`: 3 in the run on ext4.

## What went wrong

- A paused leader whose health was already impaired did not look for a successor, since only a change of health repeated that check.
- The cause of a refusal was first an optional end of the record. The simulator's later version appends unknown fields, which were then read as a cause. The fields are now always present.

## Limits

- If most voters are below the floor of deletions, deletes get `OOM`. That needs a reserve file that was never allocated or was drained, or deletes of small keys that leave every segment over 85% live.
- A write that is resent to a paused majority gets `UNCERTAIN`, because only an entry could refuse it. It blocks no read.
- A voter of `b1d367f` reports no space, and counts as having enough.
- ZFS, btrfs and quotas are untested.
