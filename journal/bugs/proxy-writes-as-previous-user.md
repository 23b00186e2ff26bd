# The proxy ran a connection's writes as its previous user

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** After pipelined requests had timed out, a connection logged in as a read-only user, and its `SET` succeeded.

**Cause.** `AUTH` waits only for unanswered commands. A link that still awaited the replies to expired ones took further requests with its old credentials.

**Fix.** `getLink` replaces a link whose identity is not the session's. That includes the protocol and the priority.

**Cost.** One comparison for each choice of a link.

**Test.** `TestLinkOfPreviousIdentityTakesNoRequest`.

**The replacement keeps the order of writes,** which a later lead doubted. A change of identity waits for every earlier answer, so the old link has only expired requests, whose deadlines have passed.
`TestChangeOfIdentityKeepsTheOrderOfWrites` and `TestWriteOnReplacedLinkIsPastItsDeadline` check both. A node without deadlines is the known issue `uncertain-write-before-version-8`.
