# A reused node ID skipped a revocation

**Found by** an independent tester (a model). The [fix for outdated files](outdated-file-revokes-successor.md) caused it.

**Symptom.** A node was replaced, the cluster returned to an earlier copy, and the node was replaced again. The command reported its certificates as revoked, but `ca.crl` lacked them.

**Cause.** The credentials directory records the ID of each successor whose predecessors are revoked. The restored cluster assigned that ID again.

**Fix.** A command deletes that record when it prepares a new node with the ID.

**Test.** The last case of `TestOutdatedFileRevokesNoCertificateOfASuccessor`. **Cost.** None.
