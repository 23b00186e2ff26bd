# The Go client's cursor ignored a change of the user's key patterns

**Found by** an independent test of `ef148fdb`. A user lost a pattern and regained it, each time between two runs. `FollowChanges` returned no error, and never delivered the writes in between.

**Cause.** The same bug had been fixed in `leasekv changes`, whose cursor file had its own type. The Go client was written later, with a bare cursor.

**Fix.** Both use `changestream.SavedCursor`, which validates the cursor and compares the patterns. A cursor of the released client has none, and adopts the present ones.

Its test showed a second bug. A change during a read ends the response without a cause, and the reader sent no further request to a node with other patterns. If that left too few nodes to refuse it, the read failed after a minute with `EOF`. A probe that shows other patterns now counts as that node's refusal.

**Test.** `TestGoCursorReportsChangedKeyPatternsOnce`.
