# Idle keyspaces got a node's freezes refused

**Found by** an independent test of ef148fdb.

**Symptom.** With seven idle keyspaces and the default `memory_limit`, one transaction of 15 MB at a time got 42% of a node's freezes and small writes refused.

**Cause.** Each engine had an equal part of the node's memory for its commands, whether it used that or not. One large request exceeded the part.

**Fix.** The part is now a floor. An engine's commands may also take half of the other engines' parts, less what those use (`memoryShare`). Lending all of it would allow twice a limit when the others start after the borrower.

The bounds of logs, feeds and the store's backlog stay in equal parts. A budget that follows the activity would cover those too, but a sudden decrease would make a healthy node look impaired.

**Test.** `TestCommandsBorrowTheMemoryOfIdleEngines`.

**Cost.** The commands in progress at a node with several engines can take 3/2 of their former limit.
