# `EXEC` returned nil without a conflict

**Found by** an independent tester (a model) of the clients.

**Symptom.** `EXEC` returned nil although the watched key had stayed absent, if another key of its range was deleted and the tombstone purged, 50 s later at the earliest.

**Cause.** The tombstone floor that replaces a purged tombstone does not say which key was deleted, so a floor above the watch counts as a write.

**Fix.** Every 15 s the client's node renews a watch of an absent key. It reads a new version, then has the leader check the old one with an empty transaction, and takes the new one only if that passes.
Both are requests that every release knows.

**Test.** `TestRenewedWatchOutlivesTombstones`.

**Cost.** One global write without effect every 15 s for each connection that keeps such a watch.

**What remains** is within the promise, which allows the first case and requires the second.

- No renewal succeeds for 35 s, as in a partition. In one execution the other side sets and deletes the watched key, and in another a different key. After the purge the stores are equal,
  and `EXEC` must fail in the first. Keeping tombstones for an unreachable node would fill the index.
- redis-py returns a connection to its pool after a failed `WATCH`, and the next transaction on it gets nil. A client that pipelines `WATCH`, or ignores its error, sends the same bytes, and its
  transaction must not run unguarded. Closing the connection instead is worse: ioredis would resend `MULTI` to `EXEC` on a new one, without the `WATCH`.
