# 300 million keys on separate machines

## The question

Does a cluster that holds 300 million card records, in two copies at each of three voter sites and one edge site, carry 60,000 writes a second and 75,000 reads a second
at each site without a failed request? Does that still hold through a power loss, a replaced node and an export, and is every key right afterwards?

One machine cannot answer it. A compressed copy takes over 200 GB, and the 32-core machine has 75 GB of free disk, so it holds one node's share at most.

**The smallest cluster.** A borrowed machine has 24 GB of free disk, and a node needs 1.6 times its data and 2 GB more. One node on this machine took 1.3 KB of that for each key, so a machine holds about 14 million keys with a margin.
`copies_per_site` applies to every site, and hedging at the edge site needs two, so each of the four sites takes 43 machines. Two cores suffice for a node's share of the load.
Three generators of four cores at each site, and one machine for the export, make 185 machines and 400 cores.
