# `EXEC` could miss a write after a recovery

**Found by** a model that looked for the mistake of restore-digest-collision.md elsewhere. It was reproduced in the evaluation of requests, not with processes.

**Symptom.** A key changed from `100` to `101`, with a deadline 1 ms apart, at a log index that a recovery had reused. `EXEC` ran.

**Cause.** At an equal index only the digest tells records apart. The deadline is its seed, which XXH3 only XORs into a short value.

**Fix.** `WATCH` also reports each deadline, and `EXEC` compares it. Another digest would have aborted transactions between nodes of different releases. The deadline travels as a second watch of the key,
whose version is so high that an earlier leader only compares the digest again.

**Tests.** `TestWatchDetectsWriteWithEqualDigestAtReusedIndex` and `TestWatchReplyOfEarlierReleaseHasNoExpirations`.

**Cost.** A watched key with a deadline counts twice toward a transaction's limits of size and arguments. The check needs this release at the client's node and at the leader.
