# An import loaded a truncated last row silently

**Found by** an independent tester (a model), by reading. `TestRowThatMayBeTruncatedCausesWarning` reproduces it.

**Symptom.** A CSV file that was cut within its last row, `b,200`, stored `2`, and the import reported nothing.

**No fix is possible.** RFC 4180 allows a last row without a line ending, so the same bytes are a complete file that must load. A cut between two rows leaves no trace at all.
Rejecting the row would lose the last record of every such complete file, which released versions load.

**What changed.** The import warns of such a row, and the manual tells to compare the counts. A cut within a quoted field, or one that removes a column, was already rejected.
