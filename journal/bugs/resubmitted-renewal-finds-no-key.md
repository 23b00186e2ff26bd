# A resubmitted renewal found no key (partly open)

**Found by** an independent tester (a model) of [an earlier fix](bulk-pipeline-resubmits-expiry-refusal.md).

**Symptom.** A leader's own client pipelined 100 to 1,000 `PERSIST`s 1.5 s early, and the leader was cut off for 2 s. The first 64 got 0 in 7 of 8 runs (C11). Beside a bulk load and without a fault, 19 of 24 pipelines had such replies. `15a9483` has both.

**Cause.** A bulk pipeline resubmits a refused write, which then counted as a new arrival.

**Fix.** A node passes the age of a resubmitted write to its engine. All renewals of three such pipelines then got `TRYAGAIN`.

**Tests.** `TestResubmittedWriteHasTheAgeOfItsFirstArrival`, `TestResubmittedRenewalCountsFromItsFirstArrival`.

**Cost.** A bulk load's conditional write can get a final `TRYAGAIN` if its key expires while it is resubmitted: up to 0.7% of a load of `SET NX PX 4000` at the leader, against none before (four runs each). An older write also gets a shorter lead, which was not measured.

**Open** (`renewal-waits-in-pipeline`). Beside the bulk load, 8 of 12 pipelines of 300 still had replies of 0, and none of 12 pipelines of 20. Probably backpressure had left those commands unread, and a socket does not say when they arrived.
The proxy's resubmission needs a protocol change to convey the age. Neither was attempted.

**The waits in a pipeline are now bounded** by [one deadline for each write](../write-deadline.md).
