# The first writes of a bulk pipeline were refused

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** Eight concurrent `valkey-cli --pipe` loads got 16 to 84 `TRYAGAIN` in 192,000 writes, with no fault.

**Cause.** A write could be resubmitted only if its connection already counted as a bulk pipeline when it was read.

**Fix.** It is enough that the connection counts as one when the refusal arrives.

**Test.** `TestFirstWriteOfABulkPipelineIsResubmitted`.

**Cost.** Under overload, a write that a burst follows can wait as long as the burst's writes.
