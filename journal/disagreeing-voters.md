# Disagreeing voters

With [postponement](postponed-visibility.md), the slowest check at an untouched site still reached 95 ms for a non-voter's fault and 204 ms for a
voter's on 45 machines, and 633 ms if the voter's packets in flight were lost. The goals are 60 and 150 ms. The simulator showed 19 and 79 ms.

## Finding the causes

The simulator's test had read one random key every 2 ms, and so missed waits that concern one entry at a few sites. Reading every range's key at every
site every 7 ms reproduced all three figures. Each node now also logs what its slowest read last waited for, which gave the causes on real machines.

The figures below are the slowest read in ms in that simulation: world40, 32 ranges, 400 writes a second, 3 ms of jitter, and one fault of 2 s
at each of four voters and four non-voters. A lossy fault is a partition that also drops the node's messages in flight. A stutter is six pauses of 30 to 150 ms.

| | Non-voter: crash | Lossy | Stutter | Voter: crash | Lossy | Stutter | Write p50 |
|---|---|---|---|---|---|---|---|
| Before | 23-60 | 77-94 | 79-96 | 89-169 | 110-506 | 35-95 | 506-512 |
| 1 to 3 below | 24-34 | 32-89 | 56-87 | 38-79 | 136-555 | 48-85 | 507-510 |
| Also 4 and 5 | Under 20 to 42 | 64-74 | 25-69 | 61-83 | 87-109 | 33-86 | 510-514 |

1. **A source failed between its acknowledgement and the commit.** The other voters released the entry, and its followers lacked it. A source now sends an entry as it
   enters its Raft log, and any voter's watermark commits it. That adds no traffic. The alternative, a voter that acknowledges only after the commit, would add 6 to 137 ms to the lead.
2. **A holder sent its acknowledgement to far voters first.** A crash in between split the voters, and a read then needs the last of five promises instead of the third. On world40
   that comes 35 to 103 ms later. One flush for all voters costs a holder 14% more messages, which later deadlines mostly win back.
3. **A follower acknowledged an entry that it lacked,** so two followers released it and two could not. In the scripted test, holding that acknowledgement back gives 96 ms instead of 197.
   This was the first guess for the 500 ms, and was wrong.
4. **A failed leader's intent had reached only the holders near it.** No voter knew of anything to postpone until the election. The holders' acknowledgements now tell them: 33 ms instead of 509 in the scripted test.
5. **The most central leader had the shortest lead,** and so the longest gap to the last promise. A minimum of four thirds of the round trip costs 6 ms of write p50.

## Second round

6. **The voters learn of an expiry at different times,** which split them on entries of rarely written ranges. They now postpone early while a holder is silent. With 128 ranges and
   8 ms of jitter, the slowest read of eight crashes and pauses fell from 73 to 44 ms. The first version also postponed entries that the silent holder had acknowledged, which split four voters two to two.
7. **A stall ended two to two.** The first voters to release now promise a later time. The first version did so for any late entry, and a voter that was itself late then made it 128 ms.
   With the corrections of 6 and 7, the median of 20 crashes, pauses and partitions of a voter on world8 fell from 80 to 53 ms.
8. **A new leader scheduled before its predecessor,** whose lead was longer. On 45 machines that delayed every site by 150 to 196 ms when leadership returned. The simulator's leads were too alike to show it.
9. **An unscheduled entry stopped the early feed,** and a conditional write that changes nothing is one.

On 45 machines at 6,000 writes a second, a voter's pause, partition and crash then gave 63, 94 and 40 ms, after 151, 229 and 196 with only 1 to 5.

On one otherwise idle 32-core virtual machine, world40 ran for 62 s at 30,000 reads and 600 writes a second, with five faults of 4 s. The three runs faulted sydney and
london, johannesburg and singapore, and frankfurt and ashburn. No request failed at the other sites. Steal was 1, 22 and 54 s, over these and the preceding runs without a fault.

| | Slowest check | Slowest write |
|---|---|---|
| Non-voter crash | 16, 5, 23 | 1,052; 1,014; 935 |
| Non-voter pause | 23, 10, 6 | 1,086; 1,036; 947 |
| Voter crash | 61, 111, **195** | 1,292; 1,162; 1,175 |
| Voter pause | 77, 79, 20 | 1,195; 1,161; 1,131 |
| Voter partition, 10 s after it resumed | 65, 97, 26 | **1,549; 1,548**; 1,317 |

The bold figures miss their goals. The 195 ms was not traced. The slow writes came from the failure detector: a voter that resumes answers old requests and then reconnects, and
that second silence raised its timeout from 200 to 500 ms for 14 s. It now counts as part of the outage. On a shared machine, the last voter then detected the partition 56 ms after
the first instead of 275, and the slowest write was 1,155 ms for london, after 1,328, and 1,222 for singapore. The runs of the table were not repeated.

Over all five faults, the worst site's check p99 was 2.0, 2.7 and 2.1 ms, and its p99.9 11.1, 14.5 and 4.5 ms.

## What remains

A voter that loses its packets in flight can still split the other four two to two: 46 to 167 ms in 14 simulated faults, two of them above 150. A non-voter's gives up to 74 ms.
Voters could relay each other's acknowledgements. By calculation that adds 0.01 copies of traffic to each write, and it was not built.

A postponement uses up part of a relative TTL, as any late release does, because the deadline counts from `visible_at`. The sites do not agree on the time of a late entry, so the deadline
cannot count from that. Adding the horizon to every deadline would make `PTTL` exceed the requested time, and a correcting entry would change a key that no client wrote. Neither was built.
