# A restore undid writes in a keyspace that was created while it ran

**Found by** an independent test of `ef148fdb`. Without a fault, a restore of `global` overwrote 200 of 200 later freezes in a new keyspace, and exited with status 0.

**Cause.** The fence's indexes count the entries of the global ranges. The writer sent each key to whichever keyspace had it by then, and every version in that keyspace's young log was below those indexes.

**Fix.** From cluster version 10, the index of `SETIFUNCHANGED` names its keyspace, and a leader of another one refuses it. The restore also limits its writer to its keyspace, and fails as soon as it learns of a new one.
Those two checks are all that version 9 has. They leave the writes that are in flight before the router's next probe, at most 0.5 s, and the restore then fails.

**Rejected.** Refusing an index above the leader's own needs no new format, but a busy keyspace passes the global index within seconds.

**Tests.** `TestRestoreFailsIfAKeyspaceIsCreatedMeanwhile`, and the scenario `restore-fence-crosses-a-creation` with the mutation `restore-fence-ignores-keyspace`.
