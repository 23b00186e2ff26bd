# One `DEL` of many keys outlived its client's timeout

**Found by** an independent tester (a model) of the proxy, pipelines and admission.

**Symptom.** During a write overload, redis-py sent one `DEL` of 200 keys with the documented timeout of 5 s. It timed out, another site froze some of the keys, and the `DEL` then deleted them.
At a node this was a regression since 15a9483, whose proxy had the bug too.

**Cause.** The detection of bulk loads counted a command's parts, one for each slot, so the command got a bulk load's 20 s. A node also counted reads and their replies, and the proxy fewer than 64 writes of over 2 KiB.

**Fix.** The longer time needs what docs/clients.md names: 64 write commands, or 256 KiB of them. `CLIENT PRIORITY LOW` still has it, and so does a bulk pipeline with `CLIENT DEADLINE`.
Priority still counts parts, and a node still resubmits the refused ones, within the command's 4 s.

**The first fix was incomplete,** as the same tester showed. Backpressure still counted parts, and a pause restarts the 4 s of the later commands, while go-redis's 5 s cover a whole pipeline.
Short pipelines of such `DEL`s undid 57 of 261 freezes at a node, and 112 of 771 through the proxy. Pauses for writes now have the same condition, and none of 1,864 was undone (two runs).

**Tests.** `TestOnlyBulkWritersGetTimeBeyondTheAnswerTimeout`, `TestShortPipelineOfSplitCommandsGetsNoBackpressure`, `TestWindowPausesOnlyAfterTheDocumentedCountOfCommands` and `TestBulkLoadNeedsTheDocumentedCountOrSizeOfCommands`.
With the tester's script, 24 of 25 `DEL`s timed out and undid 97 freezes before the fix (one run). After it, all 66 were answered within 4 s and undid none (two runs).

**Cost.** In that overload 56 of the 66 got `UNCERTAIN`. In an idle cluster with round trips of 200 ms, a `DEL` of 30,000 keys and 300 pipelined ones of 100 still succeed, at a node and through the proxy.

Other waits that restart the 4 s have [their own file](write-outlives-its-pipeline.md).
