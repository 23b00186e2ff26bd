# `EXEC` returned nil without a conflict

**Found by** an independent tester (a model) of the clients.

**Symptom.** `EXEC` returned nil although the watched key had stayed absent, if another key of its range was deleted and the tombstone purged, 50 s later at the earliest.

**Cause.** The tombstone floor that replaces a purged tombstone does not say which key was deleted, so a floor above the watch counts as a write.

**Fix.** Every 15 s the client's node renews a watch of an absent key. It reads a new version, then has the leader check the old one with an empty transaction, and takes the new one only if that passes.
Both are requests that every release knows.

**Test.** `TestRenewedWatchOutlivesTombstones`.

**Cost.** One global write without effect every 15 s for each connection that keeps such a watch.

## Two cases in which no node can decide

- No renewal succeeds, as in a partition. In one execution the other side sets and deletes the watched key, and in another a different key. After the purge the stores are equal,
  and `EXEC` must not run in the first. Keeping tombstones for an unreachable node would fill the index.
- redis-py returns a connection to its pool after a failed `WATCH`. A client that pipelines `WATCH`, or ignores its error, sends the same bytes as the next user of that connection, and its
  transaction must not run unguarded. Closing the connection instead is worse: ioredis would resend `MULTI` to `EXEC` on a new one, without the `WATCH`.

**Fix.** Both got nil, which claims a conflict. They now get `EXECABORT` with the cause, and so does a transaction whose `WATCH` the proxy has lost.
For an absent key that replaces nil once the last renewal is 45 s old, unless an earlier renewal has found the conflict.

On real processes, directly and through the proxy, a `MULTI` with `INCR` followed a failed `WATCH` on its connection. It never ran, and no library resent it:

| Library | Before | Now |
|---|---|---|
| redis-py | `WatchError` | `ExecAbortError` |
| ioredis | Resolves to null, without an error | Throws `EXECABORT` |
| node-redis | Throws "watched keys has been changed" | Throws `EXECABORT` |

**Tests.** `TestFailedWatchAbortsOnlyTheNextTransaction`, `TestOnlyProvenConflictOfOldWatchReturnsNil`, `TestRenewalsDecideWhetherNilProvesAConflict`, `TestLostOrInvalidWatchFailsTheTransaction`.

**Cost.** Earlier releases documented nil for a failed or lost `WATCH`. A loop that repeats only after nil now sees an error there, as it does for any other refusal.
