# Copying all ranges to an empty node

An empty node asked its nearest voter for every range. One pair of machines carries 25 to 100 MB/s, so 200 GB took up to two hours.

## Sources
The node still requests every range at its normal source. Four times a second it moves the latest requests from the longest queues to the shortest,
so each voter's share follows its rate without a measurement. The normal choice of the source applies again once a range has its copy.

| Rejected, by argument | Reason |
|---|---|
| A fixed split | The slowest path sets the time |
| A few requests at a time | Ranges that no voter can supply would hold the slots |
| The site's other copy as a source | A holder has no feed or snapshot stream to another holder |

In the simulator, with 16 ranges and paths of 1, 2 and 2 units of bandwidth from near to far, the copy takes 24.6 s instead of 97.4. The bound is 19.2;
the rest is mostly the slow voter's last ranges.

Seven processes on a shared, busy machine with the delays of world8 copied 2 GB in 512 ranges to Johannesburg, with 10,000 writes of 2 KB offered per second:

| Sources | MB/s | Failed writes before the copy, and during it | Worst check p99 elsewhere, ms | Peak MiB at the node, of 2,048 |
|---|---|---|---|---|
| All voters | 379 | 10%, 12% | 12 | 1,336 |
| One | 108 | 0.5%, 0 | 8 | 1,016 |
| All voters | 157 | 66%, 70% | 20 | 1,578 |
| One | 122 | 0, 17% | 32 | 1,157 |
| All voters | 427 | 2.4%, 0.5% | 3.4 | 1,605 |
| All voters | 426 | 0, 0 | 3.2 | 1,416 |
| All voters, to the voter in Singapore | 295 | 0, 0 | 5.0 | 1,391 |

The load average was 20 to 80 on 32 cores, and the runs used several commits. In the last two, the write p50 and p99 were 477 and 583 ms both before and during the copy.

## A copy that outlasts the log
A range of over 1 GB can take longer than the voter keeps its log, and then needs a delta. That delta joined the end of the queue: in the simulator,
none of the first 14 copied ranges of 16 was current. Deltas now go first, and at least 12 are. A delta is opened when its turn comes, so waiting
for one whole range does not outdate it.

## Priority of live entries
While a feed arrives late, or live entries wait for the store, the node confirms snapshot bytes once per lease period. Never confirming would make the
voter close the stream. The node's feed lag is not the signal, because every range that has just been copied lags for a round trip. The gain was not measured.

## The queue of the Raft log
While `Log.Append` blocked, a voter queued 380 MB in 8 s. Beyond an eighth of its memory it now drops appends and proposes nothing. Blocking the Raft channel
instead would also stop votes and heartbeats. In a test with a budget of 2 MiB the queue stays under 0.33 MB, instead of reaching 4.2.
