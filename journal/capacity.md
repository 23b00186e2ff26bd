# Running out of capacity

## Problem

Every node stores the same data, so equal disks fill at once: all voters exited and could not start. Nothing bounded the index, and idle clients could take the
file descriptors that the store needs for a new segment.

## Choices

- **The leader refuses, in the log.** Only it knows whether a key exists. While holders are exhausted it loads the records even for a plain `SET`, and replaces the outcome by an
  entry with an error. A refusal at admission would leave a resent write uncertain.
- **Over a third of the voters or holders.** Refusing for any one holder would let a log file on one edge machine stop new token revocations everywhere. A node
  that is short by itself pauses its disk writes instead, which the engine already handles as a hung disk.
- **The projected size counts, not the free space.** Overwrites must go on, and they grow a freshly loaded store by half. Three voters with disks of 400 MiB refused
  growth at 129 MiB of data, and then accepted all 34,800 overwrites of 20 KB in 15 s, with at least 133 MiB available at the end. The Raft log is compacted after an eighth of the available space.
- **An id-key of `ONCE` is no growth,** or a freeze that is safe to resend would be refused.

## What failed

- A paused voter exited when space was freed: its next Append held everything that had arrived meanwhile, more than the disk. The pending Append now counts as used space.
  On such a small disk the voter then stays paused until it is restarted.
- With the index bounded, a node with a `memory_limit` of 128 MiB still reached 166 MiB under `MSET`s of 50 small keys. The decoded writes of the Raft log took 75 MB, and were not
  counted. With 96 bytes for each, it reached 98 MiB in a run that loaded 650,000 keys instead of 900,000.
- With the index full and the record cache filled by writes, that node reached 134 MiB. The cache now leaves 16 MiB to the executable, and the peak is 123 MiB.
- With a larger executable and the change history, it reached 139 MiB again, and refused 13% of 2,400 overwrites a second. Queued writes, in three copies each, kept the heap above
  its limit. The collector then took 43% of the CPU time, which lowered the write rate and kept the queue. Smaller shares for the index and the clients alone gave 114 MiB after
  15 s of refused loading, but 132 MiB and a median write of 1.4 s after 80 s. With one copy fewer, and 64 MiB left out of the base of all queues, that run has 103 MiB and 3.7 ms.
  Each figure is one run on a shared machine. After 300 s of refused loading, with a load average of over twice the cores, the peak was 112 MiB, but 11% and 43% of the overwrites
  got `TRYAGAIN`, with 45 collections a second. A heap limit that was 8 MiB higher showed no gain on a still busier machine, and was not kept.
- One `statfs` per Append took 2.5% of a small node's CPU. Small Appends now reuse a measurement for 10 ms.

[Voters with full disks](full-disks.md) later replaced the wait of the Raft log, and reserved space against other programs.
