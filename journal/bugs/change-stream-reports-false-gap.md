# The change stream reported retained changes as gone

**Found by** an independent tester (a model) of the clients. `ef148fdb` has it too.

**Symptom.** After the reader's node had failed, `changes` could not resume from 1 to 3 of 15 saved cursors: every voter answered `no longer retained`, although it had the whole history.
The load had large values, which start many blocks, and `SET NX` commands that failed.

**Cause.** A node began to read its history at the block of the cursor's complete time. No proof covers an entry without writes, so such an entry can follow the cursor's position, and yet be in an earlier block at another node.
The chain of predecessors then seemed broken.

**Fix.** That block is only the first guess. If a range's records all follow a gap, the follower reads earlier intervals of doubling length, until it meets the range at or before the cursor, or the start of the history.

| Option | Why not |
|---|---|
| Start a fixed time earlier | A reader's node can lag by any time. Not built |
| Let proofs cover entries without writes | Saved cursors, and those of earlier releases, would still fail. Not built |
| Read the whole history again | Each such resume would cost the whole retention. Not built |

**Tests.** `TestFollowerFindsEntriesWithoutWritesBeforeTheCompleteTime`. The tester's script on real processes had a failed cursor in 3 of 3 runs before, and in 0 of 3 after.

**Cost.** None if the first guess is right. Otherwise the node reads the backlog a second time, which sends nothing twice.
A true gap in a range without earlier records is reported only after one pass over the older history, during which the stream's other ranges wait. Not measured.
