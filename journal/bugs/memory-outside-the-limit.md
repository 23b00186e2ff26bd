# Starts, training and scripts without keys exceeded `memory_limit`

**Found by** an independent test of ef148fdb.

**Symptom.** Each start of a node with a limit of 128 MiB reached 194 to 214 MiB. Training a dictionary took a node of 64 MiB to 98. Pipelined scripts without keys and with replies of 3 MB took one of 256 MiB to 879.

**Cause.** None of these took its size from the limit.

- Replay decoded one whole segment for each CPU, and segments grow with the data.
- The trainer kept every occurrence of every frequent seed, up to two million, and each shard trained at the same time.
- A connection kept the buffer of its last reply, which no budget counts, while its next script waited.
- Likewise, each cache of compiled scripts could take 32 MiB.

**Fix.** Replay decodes a segment in parts, within `Options.ReplayBytes`, and neither writes nor reads a hint that exceeds a decoder's share. The trainer counts the seeds first, and collects the occurrences of the next
uncovered ones in batches, which gives the same dictionaries. One training runs at a time. A connection drops large buffers before a long wait. The script caches take a 32nd each of their owners' memory.

**Test.** `TestReplayInPartsRestoresTheIndexWithLittleMemory`, `TestTrainingOnFewTemplatesNeedsLittleMemory`, `TestScriptWithoutKeysWaitsWithoutALargeBuffer` and `TestCacheStaysWithinItsShareOfTheMemory`.

**Cost.** The later parts of a segment are decoded by one goroutine, so a node with little memory and large segments of small writes starts more slowly. A small node forgets scripts sooner.
