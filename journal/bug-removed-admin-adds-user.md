# A removed admin added a user to the whole cluster

**Found by** an independent tester (a model) of access control.

**Symptom.** An admin that was removed while a node was down sent `user add` to that node just after its start. The voters committed the change.

**Cause.** The admin port authenticated once, against the stored users. The handler then read the record that lacked the admin, and applied its change to it.

**Fix.** An action with a password waits for the confirmation of the node's users, and is authenticated again after each read of the record. A node that reaches no majority still takes actions, because `recover` and
`config set --without-quorum` exist for that state. A change of users without a quorum needs a node's certificate.

**Test.** `TestNodeThatMissedRemovalsObeysNoRemovedUser`.

**Cost.** An action waits up to 2.5 s at a node that has just started, and can get 503 there. `user --without-quorum` needs `LEASEKV_ADMIN_USER=node:NAME`.
