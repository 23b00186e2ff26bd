# A restore undid writes in a keyspace that was created while it ran

**Found by** an independent test of `ef148fdb`. Without a fault, a restore of `global` overwrote 200 of 200 later freezes in a new keyspace, and exited with status 0.

**Cause.** The fence's indexes count the entries of the global ranges. The writer sent each key to whichever keyspace had it by then, and every version in that keyspace's young log was below those indexes.

**Fix.** From cluster version 10, the index of `SETIFUNCHANGED` names its keyspace, and a leader of another one refuses it. The restore also limits its writer to its keyspace, and fails as soon as it learns of a new one.

At version 9 those two checks left a window of 0.5 s, which I took for rare. A second tester (a model) undid 37 to 213 of 300 freezes in each of six runs: the reservation collects the restore's writes, and releases them together with the clients'.
So `keyspace create` now needs version 10, and a restore names the keyspace as soon as it learns of that version, which its probe asks for every 2 s.
A third tester paused a restore across both steps, and undid 15 to 19 freezes; the command of `ef148fdb` did so at version 10 too. So from version 10 the leader of a regional keyspace refuses an index without a name, which needs no timing.

**Rejected.** Refusing an index above the leader's own needs no new format, but a busy keyspace passes the global index within seconds.

**Tests.** `TestRestoreFailsIfAKeyspaceIsCreatedMeanwhile`, `TestKeyspaceCreationNeedsTheFenceOfRestores`, and the scenario `restore-fence-crosses-a-creation` with the mutations `restore-fence-ignores-keyspace` and `restore-fence-needs-no-keyspace`.
