# The identity of data

## Problem

Reproduced or found by reading at commit `35cd99b`:

- A node with the `store/` of another cluster served that cluster's values. Only `identity.json` named an owner.
- Without TLS, an empty node on a reused address adopted the cluster ID of the first peer that dialled it.
- With all voters emptied and the non-voters cut off, `bootstrap` created a second, empty history.
- A container's `/run` survives a reboot, so the counter in it could be stale and still call a disk intact.
- After a failed fsync, a restart read the failed pages from the page cache and called the log intact.

## Cluster identity

| Option | Result |
|---|---|
| `init` writes the cluster ID | Rejected. Two bootstraps from one `cluster.toml` would share it, so a non-voter with the first history would be admitted to the second. The random ID of `bootstrap` prevents that |
| A digest of the configuration | Rejected. It changes with the membership, and is equal for two runs of one `init` command |
| `deployment_id` from `init`, beside the cluster ID | Chosen. An empty node adopts a cluster ID only within its deployment |

In a `cluster.toml` without `deployment_id` the cluster ID stands for it, so the line can be added one node at a time. Until then an
empty node requires that the peer has the same names and addresses for both of them. Two old files that agree on those remain
indistinguishable.

## Files

A node creates files before it knows its cluster ID, and they are append-only. They therefore name a random data directory ID, which
`identity.json` binds to the cluster later. That also separates a node's successive disks. A store that is discarded as corrupt and
refilled keeps its data directory, hence the instance ID. A foreign file takes precedence over a damaged one, because the node discards a
damaged store by itself.

| Option for store segments of format 1 | Result |
|---|---|
| Rewrite each with a header | Copies all data at the upgrade, and moves every offset in the index |
| Extended attributes, or an ID in the name | Backup tools drop attributes, and a name does not follow the content |
| A hash of each whole file | Every start reads all data |
| A hash of the start only | Nodes that apply the same writes begin their first segments alike, and a prefix of a file would match |
| Size and a hash of 16 KiB at both ends, in the checkpoint | Chosen. It distinguishes all 28 segments of the four nodes in the test fixture, of which 10 share their name and size with another |

The Raft log holds only recent writes, so its migration copies the live entries. A counter of format 1 has no boot ID and is not trusted: the upgrade
is a full stop in any case. In one run on a shared machine, with 240,000 keys in a store of 495 MB and 100 MB of Raft log, the client port
opened after 0.9 s with the old binary, 2.0 s at the migrating start, and 0.6 s at the next.

A store segment that is newer than the last checkpoint, from a diverged copy of the same store, at first passed: equal value sizes give equal
positions. Its start record now has a hash of its predecessor. A session ID with a new segment at each start was rejected, because a crash loop could use up the segment slots.

## Failed fsync

The store evicted a file's pages after its sync failed. That misses a process that is killed before it sees the error, and eviction is only
a hint. Rewriting the cached bytes alone relies on the file system to repeat the whole failed allocation. A start now syncs, evicts, rewrites
and syncs the last frame of the Raft log and the store's log after its sync mark, and only then replays them. The file system model has one
mode that ignores eviction and one that ignores the rewrite, and both tests fail if either step is removed. No real failing device was used.

The first model kept a sector marked as failed after its eviction, and so reported a loss that the code did not have.

## A copy that no voter vouched for again

One of 40,000 seeds (36,953, at f9f4eb4) left a voter without a lease. It had restarted with a copy that was over 32 terms old, which another voter
could not place in its lineage. That voter expected a whole snapshot and a new report, but the copy caught up from its own Raft log. With two
voters down, the missing grant was needed. A holder now repeats its report to such voters at each new term of its committed log.
