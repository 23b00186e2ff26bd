# `changes` stopped at one node's 401

**Found by** an independent tester (a model) of access control.

**Symptom.** After a password rotation that the cursor's partitioned site had missed, `changes` exited although three sites worked.

**Cause.** The reader took any 401 or 403 as the answer of every node.

**Fix.** It tries other nodes until a majority of the voter sites has rejected it.

**Tests.** `TestOnlyMostVoterSitesRejectAUserPermanently`.

**Cost.** A removed user's reader asks more nodes before it fails.
