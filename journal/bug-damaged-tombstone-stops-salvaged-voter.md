# A damaged tombstone stops a salvaged voter repeatedly

**Found by** an independent tester (a model) of storage, by reading. It is reproduced with two stores in one process, not with nodes.

**Symptom.** A cursor that reads the tombstone fails the store, and does so again after each salvage. While the other store still has the tombstone, it is repaired. No answer is wrong.

**Cause.** The index has no keys, so a tombstone can be repaired only from another voter, and each voter purges its own independently. A restart resets their age, so the damaged one also outlasts the others.

**Not fixed.** The design to try: when no voter supplies a tombstone, purge the range up to its version, and end open cursors with `ErrCursorOutdated`.
It was not built, because the store cannot tell that tombstone's age, and a purge below the minimum retention of 50 s is untested with `WATCH`, the change stream and snapshots in progress.

**Test.** `TestSalvagedStoreSurvivesDamagedTombstone` is expected to fail.
