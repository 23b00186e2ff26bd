# Any forced recovery ended the readers of the change stream

**Found by** an independent tester (a model) of the tools.

**Symptom.** After a lossless `recover`, `changes` failed with `no longer retained`, and printed 0 of 200 later writes.

**Cause.** An epoch begins with a state and not an entry, so no history record led to its first position.

**Fix.** The node that begins an epoch records the entries that it stores, and the step to that position. Readers find them if that node retains history, as voters do.

**Tests.** `TestCursorContinuesIntoNextEpoch`.

**Cost.** A new form of history record, which matches no cursor at an earlier release.
