# Automatic ID keys got the Go client's writes refused

**Found by** an independent test of ef148fdb.

**Symptom.** Each of these writes worked as a plain command:

- Under `require_once`, the least-privilege users of the manual got `NOPERM`. Without it, each permitted write left an audit record of a denial.
- `Increment("in")` got `CROSSSLOT` beside the keyspace prefix `in:`.
- `Delete` got `OOM` on nearly full disks.
- A command of a transaction failed if its reply was nearly 1 MiB.
- With `ResendsAllWrites`, a watched transaction got ID keys that it never needs, and failed if a pattern refused them.

**Cause.** An ID key was subject to patterns, keyspaces and limits, and the client guessed from the error text when to omit it.

**Fix.** None of those applies to the [deduplication records](../deduplication-records.md), which also satisfy `require_once`. The client asks a node for that attribute, instead of learning it from a denial. Before cluster version 10 it also omits its ID keys after `OOM`, `CROSSSLOT` and `WRONGSITE`.

**Test.** `TestUserWithRequireOnceNeedsNoPatternForRecords`, `TestRecordIsNeitherKeyNorGrowth`, `TestRefusalChangesDeduplicationOnlyBeforeAnAttemptMayHaveRun`, `TestTransactionReturnsLargestValue` and `TestWatchedTransactionIsNotDeduplicated`.

**Cost.** A client's first write waits for one more round trip to its node.
