# A node that had missed a removal served the removed user

**Found by** independent testers (models) of access control and of the tools.

**Symptom.** A removed user deleted 1,000 of 1,000 freeze flags at a node that resumed from a pause. It also deleted keys at a node whose peer port took no new connection and at one that was copying, and got a snapshot from
one that had just restarted. `/readyz` was 200 at nodes that refused every command: before the confirmation of their users, while stopping, and when drained and partitioned.

**Cause.** A node confirmed its users once, at its start, and only for the client port. Changes came over the snapshot channel, which can fail or queue while leases continue.

**Fix.** Both ends of a lease stream announce their settings' timestamp, and send newer settings on that stream, 2 KiB per renewal. An echo confirms a node's settings unless the voter has newer ones. Keys, data requests,
`PING` and `/readyz` need confirmations from a majority of one range's voters within the last 3 s, which is less than the 5 s after which a `user` command gives up on a node. A node relays the age of its confirmation to its site, and to any node without a lease.
The first version lacked the latter, and its tester found that a site which reached one of three voters then refused every command.
Older voters announce no timestamp, so before cluster version 8 a node also reads the membership record after each start, pause or lapse (`TestRecordReadEndsWithPauseOrLapse`).
The wait for a confirmation blocks its connection, so it also counts toward the timeout of commands that arrive meanwhile; a tester measured answers of up to 5 s without that.

Refusing as soon as a voter announces a newer timestamp would stall every read at each `user` command, and sending large settings at once could delay grants. With the lifetime of 3 s, a node keeps serving
while the settings arrive. The snapshot channel still carries them too, which is faster for hundreds of users.

**Tests.** `TestSettingsSpreadWithoutSnapshotChannelAndInterruptNoService`, `TestAbsentNodeIsConfirmedOnlyWithCurrentSettings`, `TestNeighborsRelayButDoNotRenewConfirmation` and `TestNodeThatMissedRemovalsObeysNoRemovedUser`.

**Cost.** Two new records on the lease stream, which older nodes skip. One more clock reading per command in a secured cluster (not measured). A node of such a cluster that reaches no majority no longer serves its change history. With 1,000 users and no snapshot channel, `user` commands stalled reads for up to 0.9 s; with 200 users they did not. The 3 s also apply where a `lease_period` near 30 s or above gives longer leases; a lifetime that grew with the period made commands wait up to 32 s for a silent node. During an upgrade, a new node that reaches only an old neighbor or one old voter refuses commands.

**Still open**, found by the tester of this fix. If voter sites have several nodes, both sides of a partition can have a majority of some range, and the side without the change confirms itself. In one execution the other
nodes have crashed, and this side must keep serving its ranges, because it is their majority. In another they run, and have removed a user. This side receives the same messages in both.
Refusing in both would stop every range whenever the voters of the record's range are down. The command exits with status 1 and names the nodes.

**Also open**, with a fix left to try. A voter that has lost its disk has forgotten a change, but its echo counts, so with one voter that missed the change it confirms old users. It should confirm nobody until it has
read the record, or heard from enough other voters to intersect every majority. Admin actions must then not wait for it, or they would lock out `recover`.
