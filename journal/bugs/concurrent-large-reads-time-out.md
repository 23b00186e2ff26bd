# Concurrent pipelines of large reads timed out in the proxy

**Found by** an independent tester (a model) of the proxy's repeated reads.

**Symptom.** Twenty clients each pipelined 200 `GET`s of 1 MiB, and about 1,550 of the 4,000 got `TRYAGAIN`. A node answered all.

**Cause.** A batch's 4 s also ran while its link was busy with earlier replies.

**Fix.** An overdue batch keeps waiting while its link has delivered a reply of over 64 KiB in the last 2 s. Two runs then had no error.

The first fix repeated such a batch instead. The same tester showed that this congests a link of 100 Mbit/s: 100 reads of 1 MiB moved up to 596 MiB, and took 48 s or more.
They now move 203 MiB in 17 s, without an error (two runs). Directly at a node they take 8.4 s.

**Cost.** Such a read can take longer than 4 s, as under a node's backpressure. Reads behind smaller replies still get `TRYAGAIN` after 4 s.

**Test.** `TestReadsBehindASlowTransferOfLargeRepliesWaitForIt`.

That wait exceeds the promised 4 s, which the test marks as the known issue `proxy-large-reads-exceed-answer-timeout`. Within 4 s, the only possible answer is a refusal.
