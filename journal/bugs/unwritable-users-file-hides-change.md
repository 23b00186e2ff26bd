# A failed update of users.toml hid that a user had changed

**Found by** an independent tester (a model).

**Symptom.** With an unwritable `users.toml`, `user remove` removed the user from the cluster, and printed only the write error.
The other `user` commands did the same. None named the nodes that it had not reached, or the file with a new password that was already valid.

**Cause.** As [for `cluster.toml`](unwritable-configuration-hides-change.md): the local files are written after the cluster has the change.

**Fix.** The command prints its usual result, and an error that says that the change is not undone, with the file of a new password and the next step. `config set` and `upgrade finish` write no file.

**Tests.** `TestUserCommandReportsItsEffectIfFilesAreUnwritable` and `TestFailedWriteOfUsersFileReportsWhetherTheChangeHasTakenEffect`.

**Cost.** None.
