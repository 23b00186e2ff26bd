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
while the settings arrive. The snapshot channel still carries them too, which is faster for hundreds of users. Without that channel, 1,000 users stalled reads for 0.9 s, so the chunks of a long transfer now grow to 32 KiB.
The test has 3,000 users, which is near the limit of the settings.

**Tests.** `TestSettingsSpreadWithoutSnapshotChannelAndInterruptNoService`, `TestAbsentNodeIsConfirmedOnlyWithCurrentSettings`, `TestSameSitePeersRelayButDoNotRenewConfirmation` and `TestNodeThatMissedRemovalsObeysNoRemovedUser`.

**Cost.** Two new records on the lease stream, which older nodes skip. One more clock reading per command in a secured cluster (not measured). A node of such a cluster that reaches no majority no longer serves its change history. The 3 s also apply where a `lease_period` near 30 s or above gives longer leases; a lifetime that grew with the period made commands wait up to 32 s for a silent node. During an upgrade, a new node that reaches only an old neighbor or one old voter refuses commands.

**Still open**, found by the tester of this fix. If voter sites have several nodes, both sides of a partition can have a majority of some range, and the side without the change confirms itself. In one execution the other
nodes have crashed, and this side must keep serving its ranges, because it is their majority. In another they run, and have removed a user. This side receives the same messages in both.
Refusing in both would stop every range whenever the voters of the record's range are down. Refusing the change would leave the user on both sides, and a partition can start just after that check.
So no node can close this, and the command reports it. It exits with status 1, and says `NOT in force` if the nodes that it names are a majority of some range's voters (`TestOperatorRemovesUserAndRecoversWithoutMajority`).
Otherwise every majority has the change, and the command returns no earlier than 3 s after the last node stored it. That can take up to 3 s longer.

**A failed attempt** let only the voters of range 0 confirm. That ended the bug in its test, but a range with all its voters running lost its confirmation when range 0 lost its majority (`TestMajorityOfOneRangeStaysConfirmedWhileOtherVotersAreDown`).
Three failed machines would thus stop every key. A majority of all voter nodes was not built: with five sites of two nodes, two lost sites and one more node would stop the ranges that still have three voters.

**Later fixed** by [two quorums](../user-confirmation-quorums.md).
