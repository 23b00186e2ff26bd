# The proxy abandoned bulk writes after 4 s of their 20 s

**Found by** an independent tester (a model) of the clients and the proxy, in the code. It is reproduced only with a scripted node.

**Symptom.** If a healthy node took over 4 s for a bulk write, every write on that link got `UNCERTAIN`, and the node was marked as failed.

**Cause.** A link's limit for silence ignored the timeout of the request that it waited for.

**Fix.** The link waits for the timeout of its oldest write while the node passes its health checks.

**Cost.** If only that connection is silently lost, its bulk load notices after 20 s instead of 4 s.

**Test.** `TestLinkWaitsForABulkWriteWhileItsNodeIsHealthy`.
