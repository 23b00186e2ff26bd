# An outdated `cluster.toml` revoked a running node's certificate

**Found by** an independent tester (a model) of the operator's tools. `ef148fdb` has it too.

**Symptom.** After `node replace` under the same name and a renewal of the certificates, `node resume` with a file from before the replacement revoked the successor's client-port certificate. Stock clients then failed at that node.

**Cause.** A command revokes by name for each node ID that its file has and the cluster lacks, and spared only the current node certificate.

**Fix.** The credentials directory records each successor's ID, and the earlier certificates of its name are revoked only once for it. Replacements by earlier releases have no such record, so the first outdated file still revokes too much for them.

A first version recorded the removed ID instead. A tester (a model) showed that a second replacement with the outdated file then revoked nothing. A third found that `node remove` and `node add` of one name left no record; the addition now writes it.

**Test.** `TestOutdatedFileRevokesNoCertificateOfASuccessor` failed before.
