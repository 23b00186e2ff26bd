# `RunPipeline` refused the writes of a hash tag with large values

**Found by** an independent test of ef148fdb.

**Symptom.** All of 200 `HINCRBY` on hashes of 100 KB failed, although each was valid alone.

**Cause.** The client sends them as one transaction, whose stored values exceeded 16 MiB. It knows only the sizes of the commands.

**Fix.** After a refusal for a limit, which has no effect, it halves the batches of that slot.

**Test.** `TestPipelineSplitsBatchThatExceedsALimit`.

**Cost.** Each halving takes one write latency.
