# 300 million keys on separate machines

## The question

Does a cluster that holds 300 million card records, in two copies at each of three voter sites and one edge site, carry 60,000 writes a second and 75,000 reads a second
at each site without a failed request? Does that still hold through a power loss, a replaced node and an export, and is every key right afterwards?

One machine cannot answer it. A compressed copy takes over 200 GB, and the 32-core machine has 75 GB of free disk, so it holds one node's share at most.

**The smallest cluster.** A borrowed machine has 24 GB of free disk, and a node needs 1.6 times its data and 2 GB more. One node on this machine took 1.3 KB of that for each key, so a machine holds about 14 million keys with a margin.
`copies_per_site` applies to every site, and hedging at the edge site needs two, so each of the four sites takes 43 machines. Two cores suffice for a node's share of the load.
Three generators of four cores at each site, and one machine for the export, make 185 machines and 400 cores. The run took 70 minutes.

That share, 16.5 million keys in one node, took 13.7 GiB and 3.2 GiB of resident memory, and served 1.6 s after a crash. Its values shrank only 2.8 times: the sampler took the first key of each hash tag,
so a load by `MSET` trained on freeze records alone. 1834c837 fixed that, but the cluster was loaded before it, so its sizes are those of 2.8 times.

## The preload

The hosts were busy. With the nodes 10 to 40% utilized, steal was 0 to 54%, and moved between machines within minutes.

| Attempt | Result |
|---|---|
| Bulk mode, three loaders at each site | 110,000 keys/s at first, then falling. Every loader failed within two minutes, because one leader's bulk writes got no answer for 60 s. [Pauses counted as queues](bugs/stolen-cpu-stops-bulk-load.md) |
| Ordinary writes, paced to 240,000 keys/s | 220,000 keys/s, but the leaders whose voters had the most steal refused one write for 60 s. Each loader then resumed from before that write, and so lost all its progress |
| The same at 270,000, with one loader for each node's slots | Most finished in 19 minutes, and the slowest, after several restarts, in 24 |

The bulk-mode fix came after the load, so it has run only in the simulator. During the preload, the edge site received about 1.6 copies of each value over the WAN, because each node suspended its relay about 30 times.

## The load

docs/benchmarks.md has the figures. A first Zipf run, with three generators at each site, had a check p99 of 99 to 2,195 ms (control 61 to 909), 1,009 failed checks and 1.0% failed writes. Two sites had a generator with 33% steal,
whose sends were up to 2.4 s late, so twelve generators were added. That did not cure it: under load, half of all generators had 20 to 56% steal.

| Part of the miss | Evidence |
|---|---|
| The machines | At a quarter of the load nothing failed, and the check p99 was 3 to 12 ms above a control of 32 to 84 ms. Steal was as high as at the peak. The network is a tunnel in user space, which took half a core at each generator |
| Nodes that are short of CPU | At the uniform peak, 29 nodes reported a queue, and six were not ready at one moment. Each had 0.7 core of work, and as little as that available. Reads of their ranges waited for writes that their voters had delayed |
| The hot range | With Zipf keys the hot card's p99 was 2.4 s, against 0.9 s for all checks. A leader with two shared cores ordered its 3,000 writes a second. In the first run, just after a start of all nodes, failed writes began at 4% and took 50 s to reach zero. That share fits the busiest card, but failures were not recorded by range |

**The choice of machines was wrong.** Two cores suffice on average, but leave nothing when the host takes half. The same cores in fewer, larger machines would have needed more disk than these have.
A copy count for each site would have saved 60 machines.

A profile of two voters at the uniform peak: system calls 21%, compression 14% (a third of it inside the engine, and nearly half in the encoder's reset to the dictionary), decompression 8%, allocation 9%.
None of these was worked on.

## The read-back

`bench verify --site` reads only the cards whose home is that site, so 24 parts at each of the four sites cover every key once. All 96 parts ended without a violation. The restarted voter and the replaced node were also
compared with their site's other copy, for the half of their keys that the slot map gives them.

With 18 parts at once in each site, 25 parts failed: one read got no answer for 60 s. `verify` reads in a closed loop, at ten times the peak's rate and mostly from disk. A node with much steal was then excluded again and again,
and the retries reached nodes that had to forward them. One slow node failed 7 more parts at the edge site on the second attempt, so those cards were read at voter sites. No write was running.
The cause of the 60 s was in `verify`, which does not use the Go client: it retried each read at the slot's owner, and reloaded the slot map only every 30 s. Its retries now go to the site's other copies too.
The Go client failed no read when it sent 31,000 checks a second to a starved node (`read-overload` in scripts/overload).

**Not answered:** whether the check limit holds with this data on dedicated CPUs. The export covered a tenth of the keys, since all of them would have taken over an hour through one machine's tunnel. Its content was counted, not compared.
Only the Raft log was on the device that drops unsynced writes in a power loss.
