# Where the time goes at the peak

## The question

At 40 sites with two copies each, 3 million reads and 60,000 writes a second: how far are a check, a write and a freeze from the least time that the machines could need,
and do the machines compute, send, use their disks or wait? The [earlier run](all-the-sites.md) recorded latencies and steal, but not these times. Its faults and twice its writes failed requests for causes that were partly untraced.

One machine cannot answer it, because the nodes alone need over 200 cores. The smallest cluster is that of the earlier run: 110 machines of 8 cores.
It is held twice, before and after the changes that the first table leads to.
