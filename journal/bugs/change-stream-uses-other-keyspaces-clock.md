# Backups and streams took their time from another keyspace's voters

**Found by** an independent test of `ef148fdb`. With wrong clocks at the voters of one keyspace, a backup of another dated its writes an hour ahead, so `restore --time` lacked an acknowledged freeze.

**Cause.** `EngineSet.ReadWallTime` returned the time of the node's first engine with a bounded one.

**Fix.** It takes a range, and uses only the engines of that range's keyspace. The node's history had the same mistake: its blocks interleave all keyspaces, but had the time of the engine that started them,
so a late clock elsewhere made a reader seek past its own changes and report a gap. A block now has the latest time of all keyspaces.

**Cost.** One reading of the clock for each batch that the history retains, instead of one for each block.

**Tests.** `TestChangeStreamTakesItsTimeFromItsOwnKeyspace` and `TestLateClockOfAnotherKeyspaceHidesNoEntry`.
