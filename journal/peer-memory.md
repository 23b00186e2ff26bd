# Memory for peers

**Problem.** With 40 sites, two copies at each and `memory_limit = '256MiB'`, the voters' live heap reached the Go heap limit, which is about half of `memory_limit` while the index is small.
The collector ran continuously, leases lapsed, and the cluster served nothing for minutes. The status blamed UDP and CPU. The budget did not count peers.

**Measurement.** `leasekv dev --tls --set memory_limit=512MiB` with world8 (7 peers) and world40 (39), 512 ranges, after `bench run --reads 600 --writes 100 --keys 600 --duration 8s`.
The figures are `HeapAlloc` plus `Stack` from `/debug/pprof/heap?gc=1&debug=1`: means of two to five nodes, in one run each on a busy machine.

| | world8 | world40 | Per peer | world40 with read buffers of 16 KiB |
|---|---|---|---|---|
| Voter | 33 MB | 67 MB | 1.0 MB | 49 MB |
| Non-voter | 20 MB | 23 MB | 0.1 MB | 24 MB |

The buffers explain only about 4 MB of the voter's difference; the rest varies with the messages in progress. The other large parts are datagram segments kept for parity, and one subscription for each range and peer.
A voter's cost follows the nodes that share its ranges, not the cluster's size: with six nodes at each of eight sites and two copies (48 nodes, 15 peers), a voter had 27 MB.

| Option | Result |
|---|---|
| Require 64 MiB plus 4 MiB for each node that holds a range on which the voter votes | Chosen. It gives a peer about 2 MiB of heap. At exactly that limit (world40, 220 MiB, 500 writes a second), voters had 52 MB live and collected 6 to 8 times during the run. 8% of the writes failed, on CPUs so busy that the generator's sends were 414 ms late at p99 |
| Count every node | It would demand 4 GiB for 1,000 nodes, whose voters have 79 peers |
| Refuse to start below the minimum | An upgraded node must start. It raises its limit instead, within its cgroup's |
| Let the heap limit follow the live heap | Not built. With a full index and full queues, it would exceed `memory_limit` in a node of any size, and a cgroup would kill the process |
| Read buffers of 16 KiB instead of 64 | Done. One read of a TLS connection returns at most one record of 16 KiB. The effect on throughput without TLS was not measured |

A standby site's nodes get the rule only once they vote. They have the same `memory_limit`, and report `capacity_low` if it does not suffice.
