# `node replace` asked to replace the same node first

**Found by** an independent test of `ef148fdb`.

**Symptom.** A `keyspace set` with two new voters waited for one that had died. Its replacement was refused, with the advice to replace it.

**Cause.** The dead node counted as a non-voter that would not know the new voters, and its successor's ID made the accepted voter set look like a new one.

**Fix.** The replacement of a voter that the outdated sites did not know leaves the set as accepted, since they know exactly as many voters as before. The replacement of one that they know is still refused.

**Tests.** `TestNodeThatAKeyspaceMoveWaitsForCanBeReplaced`.

**Cost.** None.
