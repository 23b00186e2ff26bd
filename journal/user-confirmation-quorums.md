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

**Mechanism.** Each lease reply has the age of the sender's confirmation, which thus travels around each site's ring of streams. A node whose confirmation is over 1 s old attests, in its renewals and replies,
for itself and for the peers that have attested to it. If it is at a voter site, it also opens a stream to its site's holder of the record, and 250 ms later to the record's voters and its whole site. It then knows of every node within two hops.

- Relaying attestations transitively would count a few more nodes, but every message would list the whole cluster.
- The first version opened streams to the record's voters at once, also at a start. With 40 sites of 25 nodes, the busiest node then had 159 peers and sent 3,754 messages a second. A permanent tree in each voter site gave 45 and 984.
  `TestNodeCostDoesNotGrowWithSiteSize` refused both; with 3 nodes a site and no further stream the figures are 41 and 921.
- A majority of the nodes counts only together with a majority of some range. Otherwise one voter with many holders would serve the change stream to a removed user.
- An emptied node attests nothing until it has been confirmed, since it may have lost the removal. A non-voter on an undeclared snapshot cannot know that.

**Cost.** One more record in each renewal's reply; its CPU cost was not measured. Keys of a secured cluster stop if the record's range has no majority and half of the nodes are unreachable.
With three voter sites of two nodes and no other site, one site and a second voter of the record suffice; the other ranges then refuse too, although they have a majority.
Letting half of the nodes confirm would avoid that, but each side of an even partition would then keep its users.

**Two nodes.** There the loss of one particular machine stopped every key: 32 of 32 reads failed, against 18 before. Either node is therefore a quorum, and `user` reports `NOT in force` while the other does not answer.

**Tests.** The scenarios `partitioned-voters-miss-a-user-change`, `record-voters-are-down` and `emptied-node-joins-partitioned-voters`, and the mutations `users-*`.
