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
