# Import omitted a primary of a Redis Cluster

**Found by** an independent test of `ef148fdb`. Through a cut-off replica that had missed a resharding, it loaded 2,270 of 3,000 keys with status 0. With `cluster-preferred-endpoint-type unknown-endpoint` and equal ports, it loaded half.

**Cause.** It trusted the slot map of the named node.

**Fix.** The slots that the scanned servers themselves claim must add up to all 16,384, before and after the scan.

**Test.** `TestImportRefusesSlotMapThatOmitsAPrimary`.
