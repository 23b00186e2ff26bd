# `keyspace set` ended before the removed site had deleted its copy

**Found by** an independent test of `ef148fdb`.

**Symptom.** The removed site lost its links to the keyspace's voters during the command. That exited with status 0, and the site had all 1,000 keys 20 s later.

**Cause.** A node reported nothing of a keyspace that its site no longer held, so the command saw no moving range.

**Fix.** While the site is leaving, the node's `moving_range_count` includes its remaining copies.

**Tests.** `TestSiteThatLeavesAKeyspaceReportsItsCopiesAsMoving`.

**Cost.** The command waits until that site reaches the keyspace's voters, as documented.
