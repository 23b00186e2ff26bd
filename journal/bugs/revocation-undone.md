# Other commands undid a revocation

**Found by** independent testers (models) of access control and of the tools.

**Symptom.** A removed user or permission came back at every node in three ways: after `config set --without-quorum` at a partitioned node, after a first `user` command that was retried at a node with an old users.toml, and
when an interrupted `user change` reached its node after a later one.

**Cause.** One timestamp covered all users and settings, so the newest copy won whole. A change had no precondition, so it applied to whatever its node had.

**Fix.** From cluster version 8 the settings record when each user and setting last changed, for 90 days, also after a removal. A merge keeps the later state of each. A change carries the newest timestamp that its command saw,
and is refused if its user or setting has changed since. The first change names the digest of the users that it starts from.

Before `upgrade finish` the newest copy still wins whole. So there `config set --without-quorum` takes a timestamp just above its node's, and loses to any change that the node has missed, and `user --without-quorum` needs
every node to answer with no newer settings. A command no longer counts a node as reached whose settings are newer than those that it has merged.
At version 8, a removal that `recover --accept-data-loss` has lost returns with any node that has it. Before that version a later change by the survivors would replace it, so a node refuses a change while its settings
are older than the last recovery of the membership record's range, unless every member answers with no newer ones. It takes that time from the epoch's generation, so no format changes.

**Tests.** `TestChangeAfterRecoveryUndoesNoLostRemovalAtVersion7`, `TestUserChangeWithoutQuorumNeedsEveryNodeAtVersion7`, `TestSettingWithoutQuorumLosesToMissedRemovalAtVersion7`, `TestChangeWithoutQuorumUndoesNoRemovalBeforeVersion8`, `TestRemovalThatRecoveryLostReturnsWithItsNode`, `TestForkedSettingsConvergeAndKeepEveryRemoval`, `TestDelayedChangeDoesNotUndoLaterOne` and `TestFirstUserChangeNeedsExpectedFile`.

**Cost.** A new field in the stored settings. Of two concurrent commands on one user, the second must be repeated. The third fix starts with `upgrade finish`.
Until then each change asks the voters for their copies. After any `recover`, also a lossless one, even a removal is refused until the silent members are started, replaced or removed.

**Not fixed before version 8** (`TestRemovalThatRecoveryLostReturnsBeforeVersion8`, which merges the settings without processes): a node of 15a9483 makes no such check, and settings that a wrong clock has dated after the recovery pass it.
A node of 15a9483 that only returns with the removal is covered, as is that release's command (one run). Two changes of the merge were rejected by argument. Recording the time of each change at version 7 is unsafe:
an earlier node drops it, so a user that it adds again would be removed by an older record. Intersecting the users of two forks cannot tell a removal on one side from an addition on the other.

**A cost of the refusal after a recovery,** measured by an independent tester (a model). After `recover --if-lossless` with a dead voter, `user remove` advises starting, replacing or removing that node.
With three voter sites, `node remove` and `site remove` refuse too. `recover --accept-data-loss --destroyed` ends the refusal.
