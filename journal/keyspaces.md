# Regional keyspaces: ranges, engines and creation

**Problem.** Every site stored every key. Some countries require that card data stays inside them, which took a second cluster with its own users,
certificates and upgrades. And a key that only one region writes still waited for the farthest site.

## An engine for each keyspace

The lead, the visibility grid, admission and health belong to an engine, not to a range. A prototype in the simulator had three voters 20 ms apart and three holders 280 ms away:

| Option | Median write | Why not |
|---|---|---|
| All sites hold the range | 463 to 473 ms | |
| A placement rule, in the engine of the other ranges | 481 to 491 ms | No gain. The other sites also returned the value, by forwarding |
| A slot interval with a placement rule | | Users would search for hash tags, and existing keys occupy every slot |
| A separate cluster | 44 to 54 ms | Two of everything |
| **A prefix, with its own ranges and engine** | 53 to 56 ms | |

`TestRegionalWriteTakesOnlyRegionalRoundTrips` measures the product in that layout, with a clock bound of 1 ms: 58 ms against 57 ms in a separate cluster, and 600 ms for a global key
against 612 ms without the keyspace. One of the three origins is about 12 ms slower than the others, also in the separate cluster.

## Placement

- **Each keyspace has `range_count` ranges, and the holders of the global range with the same slots.** A table of its own would allow fewer ranges, but each
  membership step, the slot map and the clients would then have to keep several tables aligned. With derived holders, adding, draining and replacing a node needed no new code.
  The price is the limit of 16,384 ranges in total: 31 keyspaces with 512 ranges, and 3 with 4,096.
- **Engines and `recover` get a view** of the configuration, whose sites and nodes are those of the keyspace. The site lease, the reports of rule R6 and the pause check
  then count the right sites without a change. The alternative was a keyspace parameter wherever `Site.IsVoter` is read, in about 30 files.
- **Every node runs every keyspace's engine,** so forwarding and a change of sites need no special case. On idle world8, over 10 s, a non-voter outside the keyspaces used 302,
  318 and 353 ms of CPU with 0, 1 and 8 keyspaces, and a voter of all of them 505, 628 and 1,559 ms (one run each, from `/proc/PID/task/*/schedstat`).

## Residency is enforced where messages leave

Placement alone is not enough: a voter feeds whoever subscribes, and a node with a restored disk subscribes under its old configuration. `residentNetwork` drops everything but lease
messages to other sites, so a new kind of message is covered without a new check. That broke the way in which a node leaves a range: it reads its own removal from the log.

| Option | Result |
|---|---|
| A site stays in `LeavingSites` for one more step, and the change waits for its nodes | Chosen for the normal case. No protocol rule changes |
| A node outside the keyspace drops its roles at once | Unsafe. A crash can leave a new voter with its log and an older configuration, and it would delete that log |
| It drops them once a majority of the configured voters votes under its configuration | Chosen for restored disks, and for a store that a crash has set back |

The first scenario for the mutation `keyspace-feeds-other-sites` missed it, because the new configuration reached the restored node before any entry did. It now delays the configuration.

## Users

A node serves keys only while a cluster-wide quorum confirms its users. A region that is cut off has no such quorum, so the keyspace's own voters suffice for its keys, and only for those.
A revocation then waits for the region, and `user` says so. The alternative, that the region stops, would give up the reason for regional voters.
The keyspace's engine does not mark the node's settings as verified, because its voters may all have missed a change.

## Creation on a running cluster

A prefix that moves to a new keyspace hides the global keys that have it, and a node that does not know of the move reads the keyspace's keys as absent. Rule R13 closes both gaps.

| Decision | Rejected |
|---|---|
| Search, reserve, search again | One search after the reservation refuses the commands on existing keys until it finds one. The first search is only for that case |
| Voters ignore a holder below `MinServingRank` | The confirmation of the users would stop an outdated node too, but only in a cluster with TLS |
| The engine starts while the node runs | After a rolling restart, every reader of a range ID would have needed a case for a missing engine |
| The configuration names the processes that create the logs | A forced recovery of empty ranges is safe too, but the region's nodes would report blocked ranges meanwhile |
| Peers compare their initial keyspaces in the handshake | Two first configurations have the same rank, so neither replaces the other |

## The simulator

`TestKeyspaceSeeds` adds a keyspace to the random runs, creates it later in a third of them, and moves it between sites in half. It searches each message for the prefix, and checks each disk write.
The first 1,000 seeds with keyspace-aware recovery had two failures, both of the test. One halved a memory budget of 32 KiB again. In the other, the check of usable copies still counted
a sole voter whose removal was committed but in no store; its successor had the entry. With later creation added, 1,500 seeds passed.

## What remains

- A keyspace has no standbys and no `leader_sites`. Automatic moves need the roles in `Keyspace`, each keyspace's peers in the status, and candidates in `recover`.
- No command deletes a keyspace or changes its prefix, and none moves existing keys into one.
- A change of a keyspace needs the global voters, which store the membership. `recover --destroyed` needs them too, and refuses to remove every site of a keyspace.
- A site that leaves deletes its copies, but the bytes stay in its files until those are collected.
- The engines share the memory for queues equally, as of the node's start. A keyspace has one engine, whatever `shard_count` is.
- `keyspace create` reads every key twice.
