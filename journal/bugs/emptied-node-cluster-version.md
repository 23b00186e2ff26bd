# An emptied node applied the earliest cluster version to its first writes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** For one round trip after such a node joined, `SETIFUNCHANGED` got `ERR the command needs cluster version 7`, which failed a running restore.
Writes in that time also had no deadline.

**Cause.** The cluster version arrives with the settings, and writes did not wait for them.

**Fix.** Below version 8, a node holds its clients' writes until the voters have first confirmed its settings.

**Test.** `TestWriteAtAnEmptiedNodeWaitsForTheClusterVersion`.

**Cost.** At an emptied node, or before `upgrade finish`, the first writes after a start wait a round trip, or a second if a neighbor is silent. Not measured.
