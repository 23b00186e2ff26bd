# An emptied node answered `WRONGPASS` to a valid password

**Found by** an independent tester (a model) of the request histories.

**Symptom.** For 0.3 s after a start on an empty disk, a user that had been added online got `WRONGPASS`, which clients do not retry.

**Cause.** `AUTH` waits for the confirmation of the users after a mismatch, but that wait ends at once at a node that has not joined its cluster.

**Fix.** `AUTH` and `HELLO` then answer `LOADING`. The attempt still counts as a failed login. A member without a majority [answers `CLUSTERDOWN`](partitioned-node-refuses-new-password.md).

**Test.** `TestLoadingNodeCallsNoPasswordWrong`.

**Cost.** Before `bootstrap`, a wrong password gets `LOADING` too.
