# Residency was checked only at the start of a call

**Found by** an independent test of `ef148fdb`.

**Symptom.** The Go client resent a regional write to an outside site that had become its home. `FollowChanges` delivered 100 of 100 new writes to a site that `keyspace set` had removed. `HOTKEYS` through an outside proxy returned regional keys from a fallback site.
And the removed site still served 200 of 200 current values from `changes/`.

**Cause.** Each caller checked once, and the router then used the home site for a keyspace that it did not serve. The proxy treated every command without keys as global. The change stream's server never checked its own site, and nothing erased the history.

**Fix.** One check precedes each attempt, and one each delivery of changes. The proxy routes the diagnostics like `SCAN`, and answers `COMMAND GETKEYS` itself. A node checks its site before each frame of the change stream, and overwrites the records of a keyspace that it has left.
[The design](../confirmed-configuration.md) lists every path.

**Tests.** `TestRetriesEndWhenHomeSiteLeavesKeyspace`, `TestDiagnosticsStayAtSitesWithSameKeyspaces`, `TestSiteThatHasLeftKeyspaceEndsAndRefusesItsResponses`, `TestErasureRemovesOnlyItsRanges` and `TestSiteThatLeavesAKeyspaceKeepsNoPathToItsData`.

**Cost.** A few atomic loads for each attempt. A node reads its history files once for each keyspace that its site does not hold. A site that leaves also deletes the dictionaries of ranges that have moved between its nodes, so a reader gets that history from another site.
