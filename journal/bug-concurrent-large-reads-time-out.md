# Concurrent pipelines of large reads timed out in the proxy

**Found by** an independent tester (a model) of the proxy's repeated reads.

**Symptom.** Twenty clients each pipelined 200 `GET`s of 1 MiB, and about 1,550 of the 4,000 got `TRYAGAIN`. A node answered all.

**Cause.** A batch's 4 s also ran while its link was busy with earlier replies.

**Fix.** An overdue batch whose link has delivered a reply of over 64 KiB in the last 2 s is answered as far as it has replies, and the rest is repeated. Two runs then had no error.

**Cost.** Such a read can take longer than 4 s, as under a node's backpressure.

**Test.** `TestReadsBehindASlowTransferOfLargeRepliesAreRepeated`.
