# `EXEC` returned nil without a conflict

**Found by** an independent tester (a model) of the clients.

**Symptom.** `EXEC` returned nil although the watched key had stayed absent, if another key of its range was deleted and the tombstone purged, 50 s later at the earliest.

**Cause.** The tombstone floor that replaces a purged tombstone does not say which key was deleted, so a floor above the watch counts as a write.

**Fix.** Every 15 s the client's node renews a watch of an absent key. It reads a new version, then has the leader check the old one with an empty transaction, and takes the new one only if that passes.
Both are requests that every release knows.

**Test.** `TestRenewedWatchOutlivesTombstones`.

**Cost.** One global write without effect every 15 s for each connection that keeps such a watch.

## A watch that cannot be renewed (an assumption)

In a partition no renewal succeeds. In one execution the other side sets and deletes the watched key, and in another a different key. After the purge the stores are equal,
and `EXEC` must not run in the first. Keeping tombstones for an unreachable node would fill the index.

**Proof for any system** with bounded storage, local `WATCH` and a majority that keeps deleting during a partition. The majority does not know the watched key.
Let it set and delete a subset of n absent keys. With n above its storage in bits, two subsets A and B leave the same state. Watch a key that is in A and not in B.
After A, `EXEC` must not run. After B, every node has the same state and gets the same messages, so it does not run either, although nothing conflicts.
Registering each watch at the majority only moves the bound: a failed watcher and a partitioned one look alike, so registrations must either expire or grow without limit.

**Tried: `EXECABORT` in place of nil** once the last renewal was 45 s old. An independent tester (a model) showed that real conflicts then got that error after a partition of 47 s, where the released documents promise nil. It was undone.
The first execution must get nil, and the second has the same state, so no other reply is possible for it.

**Test.** `TestPurgedDeletionAbortsUnrenewedWatchOfAbsentKey`.

## A failed `WATCH` on a pooled connection

redis-py returns a connection to its pool after a failed `WATCH`, and the next transaction on it gets nil. A client that pipelines `WATCH`, or ignores its error, sends the same bytes, and its
transaction must not run unguarded. Closing the connection instead is worse: ioredis would resend `MULTI` to `EXEC` on a new one, without the `WATCH`.

**Tried: `EXECABORT` in place of nil.** On real processes, directly and through the proxy, a `MULTI` with `INCR` followed a failed `WATCH` on its connection. It never ran, and no library resent it:

| Library | Nil | `EXECABORT` |
|---|---|---|
| redis-py | `WatchError` | `ExecAbortError` |
| ioredis | Resolves to null, without an error | Throws |
| node-redis | Throws "watched keys has been changed" | Throws |

It was undone because the released documents promise nil after a failed or lost `WATCH`, and a loop that repeats only after nil would end with an error.

**Fix.** The mistake was to look only at the reply to `EXEC`. A `WATCH` that fails for lack of availability now answers `OK`, and still makes its own `EXEC` return nil.
The library then knows that it is watching, and sends `EXEC` or `UNWATCH` before it pools the connection. That nil is delayed by 100 ms, because a loop without a read repeats throughout an outage.
An error in the command itself, such as `NOPERM` or `CROSSSLOT`, is still reported, and still fails the next `EXEC`.

**Test.** `TestFailedWatchDoesNotFailLaterTransaction`, at the node and the proxy.
