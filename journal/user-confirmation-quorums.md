# Which nodes confirm the users

**Problem.** A majority of any one range's voters confirmed a node's users. With several nodes in the voter sites, both sides of a partition can have one,
and the side without a removal [kept serving the removed user](bugs/node-serves-removed-user.md).

| Quorum | Result |
|---|---|
| The voters of the membership record's range | Tried earlier. Three failed machines stop every key |
| A majority of all nodes | Not built. Three voter sites could not serve alone, and every node would be counted all the time |
| Either of those two | Chosen. Keys stop only if both are lost |

A removal is in force once the nodes without it hold neither quorum. An ordinary change commits in the record's range, so that normally leaves one case: most nodes, with a majority of some other range,
are cut off from the record's voters. They receive the same messages as if those voters had crashed, when they must keep serving. No system that serves through that crash can refuse here, so `user` reports `NOT in force`.

**Mechanism.** Each lease reply has the age of the sender's confirmation, so a healthy cluster needs little else. A node whose confirmation is over 1 s old attests, in its renewals and replies,
for itself and for the peers that have attested to it. If it is at a voter site, it also opens streams to the record's voters and within its site. It then knows of every node within two hops.

- Relaying attestations transitively would count a few more nodes, but every message would list the whole cluster.
- Permanent streams from all voters to the record's voters would save a hop, but multiply the lease work of those five nodes.
- A majority of the nodes counts only together with a majority of some range. Otherwise one voter with many holders would serve the change stream to a removed user.
- An emptied node attests nothing until it has been confirmed, since it may have lost the removal. A non-voter on an undeclared snapshot cannot know that.

**Cost.** One more record in each renewal's reply; its CPU cost was not measured. Keys of a secured cluster stop if the record's range has no majority and half of the nodes are unreachable.
In a cluster of two nodes with one voter for each range, that is the loss of one particular node.

**Tests.** The scenarios `partitioned-voters-miss-a-user-change`, `record-voters-are-down` and `emptied-node-joins-partitioned-voters`, and the mutations `users-*`.
