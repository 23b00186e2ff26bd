# A renewal at the end of a long Go pipeline replied 0

**Found by** an independent test. A `PERSIST` behind 4,608 writes of its hash tag replied 0, although the call began 5.5 s before the key's deadline.

**Cause.** Each batch of a pipeline was a call with its own age.

**Fix.** A batch reports the age of its pipeline, so the renewal finds its key or gets `TRYAGAIN`. Doing that for every batch was rejected by reading: after about 9 s the leader no longer knows
why a key was deleted, and would refuse each write of a recently deleted key. So a pipeline that lasts 0.5 s reads the `PTTL` of its unsent conditional writes' keys, and a batch after 4 s reports the age only if one of its keys is about to expire, or may have.
Such a batch has a session that has been idle since the start, because the leader dates the start of a call by the record of the session's previous one.

**Test.** `TestLateBatchReportsAgeOfPipelineOnlyForExpiringKey`. It fails if `startBatch` returns the batch's own start, as before the fix.

**Cost.** One local read for each such key, in a pipeline of over 0.5 s outside bulk mode. The refusal concerns the whole batch. An expiration time that is set over 0.5 s after the start has only the protection of its batch, once the pipeline is 4 s old.
If the reads end over 5 s after the start, every key counts as one that may have expired. A limit of 1 s was tried, to protect every renewal with 1 s to spare.
An independent tester showed that a pipeline which created 390,000 deleted keys again then had half of them refused.
