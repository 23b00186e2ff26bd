# The proxy refuses pipelined reads of over 128 MiB

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** Of 200 pipelined `GET`s of 1 MiB, about 130 got `TRYAGAIN`. A node answers them all.

**Cause.** All replies of a slot's batch must come from one attempt, so the proxy holds them until the last has arrived, and discards those above its memory limit.

**Not attempted.** Pausing the link is not enough, because the batch never completes. The proxy would have to deliver a prefix, give up the other attempts, and then pause the link while the client reads.

**Test.** `TestPipelinedReadsOfLargeValuesSucceed`, as an expected failure.
