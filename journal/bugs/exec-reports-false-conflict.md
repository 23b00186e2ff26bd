# `EXEC` returned nil without a conflict

**Found by** an independent tester (a model) of the clients.

**Symptom.** `EXEC` returned nil although the watched key had stayed absent, if another key of its range was deleted and the tombstone purged, 50 s later at the earliest.

**Cause.** The tombstone floor that replaces a purged tombstone does not say which key was deleted, so a floor above the watch counts as a write.

**Fix.** Every 15 s the client's node renews a watch of an absent key. It reads a new version, then has the leader check the old one with an empty transaction, and takes the new one only if that passes.
Both are requests that every release knows.

**Test.** `TestRenewedWatchOutlivesTombstones`.

**Cost.** One global write without effect every 15 s for each connection that keeps such a watch.

## A watch that cannot be renewed (not fixed)

In a partition no renewal succeeds. In one execution the other side sets and deletes the watched key, and in another a different key. After the purge the stores are equal,
and `EXEC` must not run in the first. Keeping tombstones for an unreachable node would fill the index.

**Tried: `EXECABORT` in place of nil** once the last renewal was 45 s old. An independent tester (a model) showed that real conflicts then got that error after a partition of 47 s, where the released documents promise nil. It was undone.
The first execution must get nil, and the second has the same state, so no other reply is possible for it.

**Test.** `TestPurgedDeletionOfOtherKeyAbortsNoTransaction`, which is expected to fail.

## A failed `WATCH` on a pooled connection (not fixed)

redis-py returns a connection to its pool after a failed `WATCH`, and the next transaction on it gets nil. A client that pipelines `WATCH`, or ignores its error, sends the same bytes, and its
transaction must not run unguarded. Closing the connection instead is worse: ioredis would resend `MULTI` to `EXEC` on a new one, without the `WATCH`.

**Tried: `EXECABORT` in place of nil.** On real processes, directly and through the proxy, a `MULTI` with `INCR` followed a failed `WATCH` on its connection. It never ran, and no library resent it:

| Library | Nil | `EXECABORT` |
|---|---|---|
| redis-py | `WatchError` | `ExecAbortError` |
| ioredis | Resolves to null, without an error | Throws |
| node-redis | Throws "watched keys has been changed" | Throws |

It was undone because the released documents promise nil after a failed or lost `WATCH`, and a loop that repeats only after nil would end with an error.
No reply keeps that promise and differs for the next user of the connection.

**Test.** `TestFailedWatchDoesNotFailLaterTransaction`, which is expected to fail.
