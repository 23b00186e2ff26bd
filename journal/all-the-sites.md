# The peak at 40 sites

## The question

Do 40 sites with two copies each carry 3 million reads and 60,000 writes a second through the Go client, with no failed request, a check p99 within the limit at every site, and at most 220 cores for the nodes?
Does that hold through a pause, a power loss, a slow site and a voter site's partition, with twice the writes, and with 1,000 nodes?

One machine cannot answer it: the nodes alone need about 200 cores, and the generators as many again.

**The smallest cluster.** Each of the 35 non-voter sites needs two machines, so that its copies stall independently. Each machine also runs half of its site's generator, and the tunnel of the virtual network.
[Small machines failed](all-the-data.md#the-load) when their hosts were busy, so they have 8 cores.

**A pilot comes first,** with three voter sites and one edge site at their share of the peak, on 14 machines. It answers what one machine cannot: how much CPU the tunnel takes at 12,500 checks a second from each machine,
and hence how many machines a voter site needs, and whether one shard carries the writes on these processors.

## The pilot

Four machines at each voter site and two at the edge site, 1.5 million keys, 75,000 reads a second at each site and 60,000 writes, for 30 s. Steal was 2 to 53%.

| Shards | Writes that succeeded, a second | Cores: voter; edge node | Cause of the failures |
|---|---|---|---|
| 1, then the default | 40,000 | 2.2; 2.5 | Leaders cut their rates to as little as 964 a second, with engines half idle. [Steal counted as congestion](stolen-cpu.md) |
| 4 | 55,700 | 2.7; 3.3 | An edge machine with 53% steal, whose generator sent up to 28 s late |

The tunnel took 0.5 to 0.7 core of each machine. So the run has eight machines at each voter site, which halves a voter's writes: 110 machines and 880 cores.
The pilot also led to [several shards by default](../docs/architecture.md#shards) on large nodes, and to cheaper compression. The rehearsal on one machine found that [peers need memory](peer-memory.md),
and that the fault script could not end a partition.

## The run

It held the machines for 25 minutes. [superseded-figures.md](superseded-figures.md#the-peak-with-two-copies-at-7f1ea951) has the figures, and [faults-at-all-sites.md](faults-at-all-sites.md) the causes of the misses during faults.
`memory_limit` was 8 GiB, which gives two shards. The preload of 10.35 million keys took 146 s, as paced ordinary writes. No history had a violation, in 207 million checks and 16 million writes.

| Miss | Measured cause |
|---|---|
| 2.0 million checks failed at the peak | 1.98 million of them were at the 19 sites whose generators sent over a second late (p99). An edge machine needed 2.9 cores for the node, 1.3 for the generator and 0.6 for the tunnel, and up to 56% of its 8 were stolen. Of 23 sites with a machine over 25% of steal, 18 failed checks; of the other 17, three did |
| The check p99 | It follows the control. At a tenth of the load, 28 sites were within 3 ms of it, and only the two sites with under 10% of steal were below 5 ms. At the peak, nodes [without a clock bound](faults-at-all-sites.md#nodes-without-a-clock-bound) added queues in the client |
| 17,086 writes failed at the peak | 14,307 were refused or never sent, nearly all at the sites with failed checks. The outcome of 2,779 was unknown, spread evenly over the sites; their cause was not traced |
| 283 cores instead of 220 | The nodes took 36 cores when idle, 134 at a tenth of the load, 193 at a third, and 283 at the peak. So most of the cost comes with the first traffic, as wake-ups and small batches. An edge node's profile at the peak has 27% system calls, 13% decompression and 10% the store. The goal is what one copy took, and there were two |
| 95,000 of 120,000 writes a second | The busiest engines were at 0.94 at a voter and 0.99 at an edge node, with medians of 0.55 and 0.66. Failures were not recorded by range. Four shards were not tried at this size |
| A freeze's last old value: p50 471 ms and p99 3.4 s at the peak | The probe's own reads had a p99 of 483 ms. At a tenth of the load it was 270 and 859 ms |

With [steal no longer read as congestion](stolen-cpu.md), 99.4% of the peak's writes succeeded, against 67% in the pilot. The voters had half the writes each, so that is no measure of the fix alone.

**1,000 nodes** ran as 25 processes at each site, up to 13 on a machine. They were ready 21 s after their start, with no change to the scripts. A non-voter took 0.20 core and 345 MB, and a voter 0.66 core and 700 MB.
Right after the load, `status` showed 943 nodes as ready, and 988 of 999 later; no request had failed. The dashboard's data had all 999 as reachable. Higher loads were not tried, and nothing here asks for 1,000 machines.

**Not answered:** whether the check limit holds at the peak on dedicated CPUs. The remaining budget did not cover a second run after the client's fixes, and the hosts' steal would have decided it again.
Twice the writes ran with a tenth of the reads. Generators shared the nodes' machines, so hedging could not hide a stall of the generator's own machine.

### Every site

Check p99 and control p99 in ms, and the highest steal of the site's machines in percent. "Failed" means that over 1% of the requests failed.

| Site | Peak: check | Control | Steal | Failed checks | A tenth: check | Control | Steal | 1,000 nodes: check | Control | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| ashburn | 967 | 958 | 58 | 6 | 90 | 83 | 54 | 32 | 31 | 30 |
| san-jose | 4,981 | failed | 50 | 11,593 | 116 | 88 | 47 | 631 | 365 | 60 |
| sao-paulo | 152 | 135 | 19 | 0 | 328 | 131 | 64 | 389 | 360 | 61 |
| london | 426 | 348 | 38 | 0 | 60 | 57 | 56 | 145 | 127 | 55 |
| singapore | 4,391 | 4,456 | 37 | 5,115 | 40 | 39 | 27 | 156 | 113 | 28 |
| new-york | 1,245 | 1,245 | 35 | 0 | 62 | 58 | 35 | 14 | 11 | 11 |
| chicago | 45 | 36 | 22 | 0 | 5.6 | 5.1 | 14 | 5.9 | 5.5 | 5 |
| dallas | failed | failed | 44 | 203,702 | 28 | 27 | 45 | 10 | 9.6 | 11 |
| seattle | 70 | 47 | 6 | 0 | 37 | 34 | 42 | 69 | 62 | 26 |
| miami | 3,441 | 3,441 | 12 | 0 | 3.0 | 2.7 | 3 | 52 | 47 | 39 |
| toronto | 21 | 16 | 8 | 0 | 4.9 | 4.6 | 8 | 53 | 39 | 10 |
| mexico-city | failed | failed | 50 | 247,835 | 13 | 13 | 21 | 9.9 | 8.1 | 5 |
| buenos-aires | 4,129 | 2,753 | 23 | 0 | 7.6 | 7.4 | 10 | 31 | 29 | 32 |
| santiago | failed | failed | 36 | 57,436 | 40 | 39 | 46 | 118 | 102 | 36 |
| bogota | failed | 5,046 | 38 | 13,826 | 40 | 38 | 55 | 48 | 46 | 44 |
| frankfurt | 270 | 244 | 11 | 0 | 8.7 | 8.1 | 15 | 34 | 30 | 22 |
| paris | failed | failed | 37 | 58,383 | 14 | 14 | 25 | 5.8 | 5.1 | 6 |
| amsterdam | 422 | 455 | 13 | 0 | 15 | 14 | 21 | 17 | 16 | 22 |
| madrid | 3,146 | 2,294 | 19 | 0 | 113 | 94 | 65 | 4.5 | 3.8 | 4 |
| milan | 2,589 | 2,654 | 26 | 0 | 80 | 75 | 63 | 266 | 213 | 47 |
| stockholm | failed | failed | 41 | 50,377 | 32 | 31 | 56 | 48 | 43 | 47 |
| warsaw | 401 | 385 | 19 | 0 | 8.2 | 7.9 | 25 | 10 | 9.5 | 22 |
| dublin | failed | failed | 44 | 169,407 | 24 | 23 | 16 | 30 | 27 | 26 |
| johannesburg | failed | failed | 28 | 67,902 | 40 | 39 | 39 | 211 | 178 | 47 |
| lagos | failed | failed | 48 | 111,918 | 22 | 21 | 36 | 73 | 68 | 43 |
| nairobi | 65 | 47 | 21 | 0 | 20 | 19 | 28 | 13 | 12 | 25 |
| cairo | failed | failed | 29 | 38,654 | 50 | 46 | 47 | 49 | 45 | 31 |
| tokyo | failed | failed | 35 | 98,599 | 33 | 30 | 35 | 92 | 74 | 40 |
| osaka | failed | failed | 36 | 158,223 | 22 | 20 | 32 | 12 | 10 | 13 |
| seoul | 71 | 50 | 7 | 0 | 12 | 12 | 31 | 32 | 27 | 24 |
| hong-kong | failed | failed | 43 | 167,354 | 80 | 78 | 62 | 6.4 | 5.2 | 4 |
| mumbai | failed | failed | 44 | 168,082 | 56 | 51 | 56 | 25 | 22 | 32 |
| delhi | 549 | 631 | 14 | 0 | 23 | 22 | 39 | 6.0 | 5.5 | 5 |
| jakarta | 381 | 373 | 27 | 0 | 72 | 68 | 50 | 27 | 24 | 21 |
| dubai | 3,211 | 3,244 | 32 | 0 | 6.1 | 5.7 | 11 | 9.2 | 8.0 | 12 |
| bangkok | 967 | 1,163 | 22 | 0 | 50 | 47 | 48 | 130 | 105 | 52 |
| sydney | 4,981 | 4,719 | 5 | 11,225 | 16 | 15 | 38 | 1,917 | 1,589 | 66 |
| melbourne | failed | failed | 57 | 274,877 | 73 | 74 | 55 | 422 | 414 | 65 |
| perth | failed | failed | 12 | 68,826 | 24 | 23 | 27 | 30 | 26 | 26 |
| auckland | failed | failed | 21 | 19,648 | 14 | 14 | 30 | 9.6 | 8.4 | 8 |
