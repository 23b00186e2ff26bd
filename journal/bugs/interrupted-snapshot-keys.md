# The keys of an interrupted snapshot stayed forever

**Found by.** A lead of an independent tester (a model) of storage.

**How it showed.** A node that stopped during a whole snapshot kept those keys until the next snapshot of the range. None follows if the range has moved, so they used disk space and index memory.
They could not be read again: a whole snapshot, a bootstrap and a recovery without a copy all clear the range first.

**Cause.** A start visited only the ranges that have an applied position.

**Fix.** A start clears each range that has keys and no position.

**Test.** `TestKeysOfInterruptedSnapshotAreClearedAtStart`.

**Cost.** None.
