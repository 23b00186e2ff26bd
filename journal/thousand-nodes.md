# A thousand nodes

## The question

An [earlier run](all-the-sites.md#the-run) with 999 nodes had 56 unready ones after a tenth of the peak, and recorded no cause. Why are they unready, do they become ready again, and does a cluster of that size survive ordinary faults?

One machine cannot answer it: the nodes took about 260 cores and 390 GB. The smallest cluster has two machines of 6 cores at each non-voter site, and four of 8 at each voter site, with 25 nodes a site.
