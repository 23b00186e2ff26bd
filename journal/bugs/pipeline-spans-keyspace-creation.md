# A Go pipeline could reorder a key's commands while it learned of a keyspace

**Found by** an independent tester (a model), by reading.

**Symptom.** In a test with a fake node, `SET` and `PERSIST` of one key were sent concurrently. A later batch of a long pipeline was also routed as a global one, and mixed the keys of two keyspaces.

**Cause.** The pipeline located each command once, between queries that can wait, and orders only the commands of one keyspace and slot.

**Fix.** It locates all commands under one version of the keyspaces, and a batch again if the client has since learned of another.

**Tests.** `TestPipelineKeepsTheOrderOfAKeyWhileItLearnsOfItsKeyspace` and `TestLaterBatchOfAPipelineUsesANewKeyspace`.

**Cost.** One atomic load for each batch, and two for the pipeline.
