# A removed admin added a user to the whole cluster

**Found by** an independent tester (a model) of access control.

**Symptom.** An admin that was removed while a node was down sent `user add` to that node just after its start. The voters committed the change.

**Cause.** The admin port authenticated once, against the stored users. The handler then read the record that lacked the admin, and applied its change to it.

**Fix.** An action with a password waits for the confirmation of the node's users, and is authenticated again after each read of the record.
A change of users without a quorum needs a node's certificate.

That left an isolated or empty node obeying a removed admin, who could run `recover`, `config set --without-quorum` or `bootstrap` there. Such a node cannot tell that admin from a current one, so it now takes any action
only with a member's certificate. The commands add the node's own from the credentials directory, and the password still names the user. They send it only after a refusal, because an earlier release would ignore the password.

**Tests.** `TestNodeThatMissedRemovalsObeysNoRemovedUser`, `TestRemovedAdminAndRemovedNodeLoseAllAccess`, `TestGuardChecksRolesAndNodeCertificates` and `TestOperatorRemovesUserAndRecoversWithoutMajority`.

**Cost.** An action waits up to 2.5 s at a node that has just started. `user --without-quorum` needs `LEASEKV_ADMIN_USER=node:NAME`. `bootstrap`, and actions and profiles without a majority, need `nodes/NAME.pem`.
The refused first attempt has an audit record. Reads of the status stay open to a removed admin, for diagnosis.
