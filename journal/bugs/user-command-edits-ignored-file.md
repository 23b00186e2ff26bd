# `user remove` edited a file that the cluster ignored

**Found by** an independent tester (a model) of access control.

**Symptom.** On a node's host, `user remove app` exited with status 0, and `app` still deleted freeze flags at every node.

**Cause.** That host has no admin password. The command took its failure to load one for "no node answers", and that for a cluster that does not run yet.

**Fix.** Credentials that cannot be loaded are an error. The command edits users.toml only if a member or all nodes show that the cluster does not store its users, or with `--offline`.
`user add` takes no access away, so it still works before any node runs.

**Test.** `TestUserCommandEditsFileOnlyIfNodesObeyIt`.

**Cost.** A script that changes or removes users before the first start needs `--offline`.
