# The peak at 40 sites

## The question

Do 40 sites with two copies each carry 3 million reads and 60,000 writes a second through the Go client, with no failed request, a check p99 within the limit at every site, and at most 220 cores for the nodes?
Does that hold through a pause, a power loss, a slow site and a voter site's partition, with twice the writes, and with 1,000 nodes?

One machine cannot answer it: the nodes alone need about 200 cores, and the generators as many again.

**The smallest cluster.** Each of the 35 non-voter sites needs two machines, so that its copies stall independently. Each machine also runs half of its site's generator, and the tunnel of the virtual network.
[Small machines failed](all-the-data.md#the-load) when their hosts were busy, so they have 8 cores.

**A pilot comes first,** with three voter sites and one edge site at their share of the peak, on 14 machines. It answers what one machine cannot: how much CPU the tunnel takes at 12,500 checks a second from each machine,
and hence how many machines a voter site needs, and whether one shard carries the writes on these processors.
