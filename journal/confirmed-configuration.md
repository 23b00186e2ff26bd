# Residency under old configurations

## Problem

Every process starts from a file, and that file may predate a keyspace or a change of its sites. `ef148fdb` routed by it at once, and checked residency only when a call started.
A packet capture showed regional keys and values at three outside sites after the restart of one node, and about 3,000 commands of a restarted proxy at a fallback site. The same node completed `SCAN` with 0 of 200 keys.

## Decision

**A node** sends no command to another site, and completes no scan, before its configuration is confirmed: a majority of the voters of one range of that keyspace has answered a lease request, and no live peer has a higher rank.
That holds once for each start and engine. It needs no lease and no other keyspace, so a region that is cut off still restarts.

The evidence is that of the users' confirmation, which needed no new message and works with released peers. It also omits voters that have lost their disks, which a plain count of answers would not: two emptied voters would confirm each other's old file.
And it is relayed, so a node that reaches one voter, or only its neighbor, serves as before.

A confirmation never lapses, so a partitioned node can miss a change. Two more checks cover it. A regional forward goes only to a peer that has answered with no higher rank. And a holder refuses the scan of a caller whose site or list of keyspaces is outdated.

**A client or proxy** cannot know that its keyspaces are current, so its confirmation does lapse, after four probe intervals. The proxy [awaits a renewal](bugs/proxy-lost-fallback-after-pause.md) that is only late. `Router.CheckTarget` precedes every attempt. A home site that the operator has named needs no confirmation, because nothing crosses a border, and because its node's `CLUSTERDOWN` is the best answer in an outage.

## Measurement

Eight nodes ran a keyspace at four of seven sites for 100 s, with `SET`, `GET` and `SCAN` at each of its nodes and at a proxy. Its nodes restarted at random with their own, empty and restored disks,
its voters moved, and the proxy restarted while its node was down. Every `cluster.toml` predated the keyspace. Each row is one run.

| Build | Packets with its keys at the other sites | Scans that completed without its keys |
|---|---|---|
| `ef148fdb` | 27 | 2 of 6,168 |
| This design | 0 | 0 of 6,001 |
| The same, with three nodes of `ef148fdb` that did not restart | 0 | 0 of 5,049 |

The other sites' files and logs had no key in any run. Afterwards the region was cut off, and served after a restart of each upgraded node.

The first version accepted only an answer of the last second. The simulator showed that a node with round trips above a second was then never confirmed. Any answer since the start now counts.

## Options that were not taken

None of these was built or measured.

| Option | Why not |
|---|---|
| Confirm by the global voters | A cut-off region could not restart |
| Hold commands for the site's other nodes too | An isolated node would lose the path through its neighbor. Instead, the neighbor checks the keys again: without a copy, it used to pass a regional read on to the global voters |
| Confirm before replication too | After a forced recovery, the surviving voter must copy its ranges to new voters before they can confirm anything |
| Locate a request's keys again at each attempt | The router has only encoded commands, and the Go client must not import the command table. A request that is older than a keyspace goes only to sites that serve that keyspace |
| Put the number of known keyspaces in the slot | The proxy orders requests by slot, so each new keyspace would reorder global keys. A session instead finishes its requests when it sees a new keyspace |
| Delete the whole history at a site that leaves | Readers of `global` would lose it there. Offsets identify the records, so each erased record becomes padding of the same size, in place |

## Every path of a key or value

| Path | Limited to the user's keys by | Limited to the keyspace's sites by |
|---|---|---|
| Replies at the client port | `authorizeCommand` | `locateCommand`. A local read needs a lease, which an outdated node does not get |
| Forwards and proposals, also repeated ones | The origin's check | `checkPathResidency`, then `residentNetwork` |
| Replies to forwards | The origin's check | `residentNetwork`. A global engine replaces the reply for a foreign key |
| Raft, feeds, relays, snapshots, recovery | Only nodes | `residentNetwork`. A node sends data only as an elected leader or on request, so both ends would have to be outdated |
| Lease streams, key samples, digests, heartbeats | They have only hashes | |
| `SCAN`, `DBSIZE`, and their admin routes | `pageScanner`; only nodes | `awaitScannedKeyspaces`, `caller.checkRanges` |
| The search of `keyspace create` | Only the reserved prefix, or a node's certificate | It covers only global ranges |
| The repair of a damaged record | Only nodes | The caller names a record that it already stores |
| `HOTKEYS`, `SLOWLOG` | `isKeyHidden` | `isForeignKey`, when they are read. The proxy sends them where it sends `SCAN` |
| `COMMAND GETKEYS` | The client's own arguments | The proxy answers it, and the Go client refuses it |
| Reads, hedges and writes of the Go client, the proxy, `import` and `restore` | The node's check | `CheckTarget`, before each attempt |
| The proxy's `WATCH`, queued transactions and permission checks | The node's check | `CheckTarget`, and `relocateTransaction` after a new keyspace |
| The change stream, exports and backups | `isSelected`, `checkPermissions` for each frame | `CheckResidency` for each frame |
| `FollowChanges` | The node's check | `checkStreamResidency` for each delivery and checkpoint |
| The store and the Raft log | File modes | A leaving site discards its ranges. Garbage collection frees the bytes |
| `changes/` and its dictionaries | File modes | `SetRangeFilter`, `EraseRanges` |
| Logs, audit records, status and metrics | They have no key or value | |

## What remains

- A command that is in a socket's or a link's buffer when its target leaves the keyspace is still delivered.
- A running client learns of a new keyspace at its next probe, within 500 ms.
- A restored former member can fetch entries from a voter that has missed the same change, if neither has yet received the configuration from any peer.
- Released nodes, clients and proxies keep their own faults until they are replaced.
