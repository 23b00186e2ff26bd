# The dashboard's history

The page computed rates from its own last 10 seconds of polls. An operator who opened it after an alert saw a healthy cluster,
and no trace of the fault. The history must therefore be recorded while no page is open, at almost no cost to an idle node.

| Option | Cost with 1,000 nodes and no page | Result |
|---|---|---|
| Every node polls all sites | 40,000 WAN requests per interval, each with a TLS handshake | Not built |
| One elected node polls all sites | 40 WAN requests and 1,000 full statuses per interval | Not built: the minority of a partition would have no history, and the collector's failure is the moment of interest |
| Store it as keys | Replicated writes, which stop in an outage | Not built |
| Each node records itself, and a page collects | No traffic | Chosen |

The node already builds a status every second for its log. Recording that takes 4 µs with 40 peers
(`go test -bench . ./internal/admin/history`, one run on a shared machine). By their sizes, 362 samples are 72 KB, and a node keeps at most 256 faults.
The node that serves a page caches one merged history for each site, so after the first request it transfers only the last 25 seconds.
`go test -bench . -benchtime 10x ./internal/admin/dashboard` gave 59 to 66 KB for a site's hour, about 430 bytes for an update, and 60 KB for the page's reply, all without faults.
With all nodes on two shared CPUs, a first request took 227 ms for 40 sites of one node, and 81 ms for one site of 25. All 1,000 nodes on those two CPUs exceeded the timeout
of 1.5 s at 15 sites, so that size is measured only by level.

## Who records a fault

A dead node records nothing, so the nodes that exchange leases with it do. The first version took the peers in `/status` that are not live.
A voter drops a silent holder from that list after two lease periods, so every outage of a non-voter would have seemed to last seconds.
The expected peers now come from the placement table.

A node that is cut off finds all others unreachable. Discarding the observations of nodes without a majority would leave the list empty in a
total outage, and on the minority's side. They are marked instead, and dropped only if a node with a majority found the observer's site unreachable at that time.

A run with 300 ms added at one non-voter listed a healthy voter as unreachable, and another as slow, because that non-voter saw them so.
Now only a range's voters, and nodes without a majority, record an unreachable peer, and a slow link is listed at the node that measures it.
The first attempt took the role from the status, whose cheap form counts no ranges, and so missed the crash of a non-voter. The role now comes from the placement table too.

The same run showed "Cluster down" on the minority's side, with the advice to run `recover`,
and also when only a regional keyspace was down. The page now names both cases.

The history is not on disk, because a full or stalled disk is one of the faults to show. A restart loses the node's own traffic and problems, but not its outage.

Wrong clocks are also among the faults. A recorder uses monotonic time, and a receiver shifts a history by the clocks' difference, in whole intervals.

## CPU quotas

The engine's utilization divides by `GOMAXPROCS`, which is at least 1, so the process's CPU share cannot exceed a quota of 0.25.
Scaling that figure by the quota would overstate it: its other term, the engine's wall time, already includes throttling.
`/status` now reports the higher of it and the used share of the quota. Admission control still uses the engine's figure.
