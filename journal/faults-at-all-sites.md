# Faults at 40 sites

**Problem.** The [run at 40 sites](all-the-sites.md) missed every target for faults. Its 110 virtual machines had up to 68% of steal, so each miss could be the product's or the machines'.
The load was a third of the peak, unless stated. Seconds count from the start of the measurement.

**Method.** Each machine had its own generator, so the results were split by machine instead of by site, and compared with that node's log and with its metrics at seconds 5 and 140.
The *control* is an `ECHO` on the connections of the checks. A slow control at a node whose reads are quick shows a queue in the client.

| Miss | Cause | Whose | State |
|---|---|---|---|
| A partition failed 9,057 writes elsewhere | In one of eight groups of voters, every remaining voter was starved | The machines', but admission may amplify it | Open: `partition-beside-starved-voters` |
| It failed 9,325 checks elsewhere | Those writes, mostly at sites where a node had no clock bound | Both | Partly fixed |
| A site that was 400 ms farther failed 55,876 checks | The client opened connections too slowly, and did not share them | The product's | Fixed |
| A paused copy failed 3,976 checks | The other copy had no clock bound | Both | [Fixed](bugs/waiting-reads-exhaust-connections.md) |
| A power loss failed 306 writes elsewhere, and Melbourne 59,369 checks | One starved generator | The machine's | |
| Sydney's control took seconds at the peak | One copy had no clock bound, and the client kept using it | Both | Fixed |

The fixes were measured on fake nodes only. The run was not repeated.

## London's partition

Each voter site had eight nodes, and the nodes with one index were the voters of 64 ranges. Nodes 2 and 3 held the same ranges.
At the four other voter sites, nodes 2 and 3 gave 4,634 of the 4,637 refused or uncertain answers to writes. The elections show that it was group 2:

| Group 2 | Ashburn | San Jose | São Paulo | Singapore |
|---|---|---|---|---|
| Steal | 33% | 28% | 68% | 19% |
| Elections in 135 s | 101 | 177 | 0 | 124 |
| The same at the other nodes of the site | 12 to 47 | 7 to 28 | 9 to 32 | 0 to 44 |
| Feed lag 2 s **before** the partition | 2.6 s | 1.6 s | 5.4 s | |

São Paulo's voter was declared dead 7,030 times in the logs' tails, and led no range. Without London, each commit therefore needed all three others, which timed out on each other too.
At second 140 the two main leaders admitted 687 and 530 writes a second, at utilizations of 0.50 and 0.28. The group's demand was about 2,500. The 10 s are the client's timeout.
In a run at the full peak, group 2 had 59 and 61% of steal at two voters, and nodes 2 and 3 gave 79% of those answers.

`TestPartitionBesideStarvedVoters` cuts London off for 10 s in the simulator, on world8 with 1,000 writes a second. Each cell covers three seeds. No write failed before the partition.

| Steal at the four other voters, in the order above | Failed writes of 10,000 | Slowest write |
|---|---|---|
| None | 0 | 1,197 to 1,256 ms |
| 0, 0, 68, 0% | 0 | 1,283 to 1,308 ms |
| 11, 23, 11, 7%, about that of group 1 (not in the test) | 0 | 2,048 to 2,492 ms |
| 33, 28, 0, 19% (not in the test) | 0 to 8 | 2,505 to 3,963 ms |
| 33, 28, 68, 19%, as measured | 0 to 134 | 2,692 to 4,039 ms |
| 50, 50, 80, 30% | 1,529 to 2,644 | 4,037 to 4,613 ms |

One starved voter beside the partition is harmless. Steal at most voters breaks the 1,500 ms even at 10 to 20%.

## Nodes without a clock bound

This was the unexpected cause. Without a bound, a read of a key that is being written waits for much of the write's duration. A node lost its bound in two ways:

- "The last update of chronyd is 2m0s old", at 30 nodes. At second 140, 18 nodes had no bound. The likely reason is `maxdelayratio 2` in `scripts/cluster/start-chrony.sh`, with which chronyd drops
  every sample while the network is busy. That was not tested. The configuration in [clocks.md](../docs/clocks.md) has no such filter, and the script no longer has.
- A step just beyond the bound: 615 against 612 µs at `sydney-1`, which then had no bound for 75 s.

Each waiting read occupies one of the client's 512 connections to the node. Beyond that, reads of idle keys queue, and then share a connection with reads that wait.

| Case | Evidence |
|---|---|
| Sydney at the peak, with 5% of steal | At `sydney-1`, 23% of the reads waited, the mean read took 160 ms, and 1,012 connections were waiting: the limit of two clients. At `sydney-0` the mean was 0.7 ms |
| Lagos, while `lagos-0` was paused in seconds 30 to 38 | `lagos-1` had no bound until second 52.6, and 47% of steal. Its generator's p99 was 0.2 to 2.4 s before the pause, 245 ms in second 51, and 28 ms in second 53 |
| The partition | All 13 sites with such a node at second 140 failed checks, 8,299 together. Of the other 26 sites, 9 failed 1,026 |
| Madrid, Cairo and Delhi, with 5,302 failed checks during other sites' faults | Their nodes lost the bound in seconds 90, 89 and 104 |

Sydney's client did not leave the slow copy. A node that answers other reads never counts as late, and the hedge budget is small when a hedge does not win at once.
**A read now goes to the other copy while all connections to the first are in use.** That does not help Lagos, which had no other copy.

## Auckland, 400 ms farther

The voters excluded both nodes within 3 s, as designed. The clients had the same extra delay to their fallback sites, and their controls failed too, on machines that were a third idle.
By reading the client: 4,600 reads a second with a round trip of about 426 ms need 2,000 connections. A pool's concurrent handshakes follow the *shortest* round trip ever measured, so it ran about 27, each of three round trips:
20 new connections a second. It shared them only from 512 on. The queue was first in, first out, so nearly every read reached its deadline.

**A read that has waited `FallbackDelay` for a connection now shares one, if the pool's last handshake took that long too.** Sharing after any long wait was not built:
a near pool that waiting reads have used up grows in milliseconds, and sharing would put idle keys behind them.

`go test -run '^$' -bench 'FallbackToDistant|CopyWithWaiting' -benchtime 1x ./internal/redis/routing`, three alternating runs on a busy machine, from 3 s on:

| Case | Failed reads before | After | p99 before, in ms | After |
|---|---|---|---|---|
| Auckland | 88, 99, 93% | 0, 0, 0 | The timeout | 889, 896, 903 |
| Sydney | 1.4, 0.3, 0.2% | 0, 0, 0 | 5,000, 3,173, 2,802 | 12, 8, 7 |

A fake node runs a connection's commands one at a time, unlike a real one, so the second row overstates the cost of sharing.

## Melbourne and the power loss

All 59,369 failed checks of Melbourne came from the generator on `melbourne-1`, from second 53 on, 9 s before the power loss. That machine had 45% of steal, and the generator's sends were up to 604 ms late.
The site's other generator used the same two nodes, failed nothing, and had a control p99 of 12 ms. Of the 306 writes that failed during the power loss, 304 were also that generator's, and 2 were at Singapore.

## Wrong guess

A neighbor's fallback traffic did not overload Sydney or Miami at the peak. Their nodes got 69,000 and 62,000 commands a second, against 65,000 and 67,000 at Seattle and Chicago, which were well.
Melbourne's starved generator completed only 400 fallbacks a second.

## Unexplained

- Group 2 failed about a third of its writes, and the simulator at most 1.4% with the same steal. It does not model that the machines' network tunnel, a process, is starved too: round trips to São Paulo's voter reached 2.4 s.
  Whether the leaders' limits were lower than the voters could carry is unknown.
- Miami at the peak started the measurement with a queue of 3 s in a client, which took 20 s to drain. Its nodes' mean read took at most 1 ms, and both had a clock bound.
- Perth's generators were themselves up to 2.8 s late (p99), at 8 to 10% of steal and 1.4 to 1.6 cores. No profile was taken.
