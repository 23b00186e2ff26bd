# A bulk pipeline resubmitted a renewal that was refused for an expiry

**Found by** an independent tester (a model) of [that refusal](seal-overtakes-renewal.md).

**Symptom.** A client sent 64 to 3,000 `PERSIST`s to a paused leader, 1.5 s before the deadline. Every reply was 0, in 10 of 10 runs. Up to 63 commands got `TRYAGAIN`.

**Cause.** A node resubmits a bulk load's write after any `TRYAGAIN`, and the second attempt has a new arrival time. The proxy did the same for the first writes of a burst.

**Fix.** Neither resubmits `command.ExpiryRefusal`. In the tester's script, every command of pipelines of 20, 64, 200, 1,000 and 3,000 then got `TRYAGAIN` (one run each). The proxy ran only against a mock node.

**Tests.** `TestExpiryRefusalOfABulkPipelineIsNotResubmitted` and `TestExpiryRefusalInABurstIsNotResubmitted`.

**Cost.** A client that cannot resend, such as `redis-cli --pipe`, gets an error for a conditional write whose key expires while it waits. Plain `SET`s never get this refusal.

[Evaluation at the arrival](../renewal-arrival.md) has since replaced that refusal, and those tests.
