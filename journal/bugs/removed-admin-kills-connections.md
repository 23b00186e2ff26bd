# An isolated node let a removed admin close connections

**Found by** an independent tester (a model) of the fix in removed-admin-adds-user.md.

**Symptom.** At a partitioned node, a removed admin's `CLIENT KILL USER app` and `SLOWLOG RESET` ran.

**Cause.** On the client port only commands that involve keys waited for the confirmation of the users.

**Fix.** These two wait for it too, for every role. Commands that only describe the node stay open, for diagnosis.

**Test.** `TestUnconfirmedNodeLetsAdminDiagnoseButNotAct`.

**Cost.** Without a majority, nobody can close a node's connections with `CLIENT KILL`.
