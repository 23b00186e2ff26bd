# Concurrent bulk loads through the proxy failed most writes

**Found by** an independent tester (a model) of writes and the proxy.

**Symptom.** Of 64 `valkey-cli --pipe` loads with 19,200 writes in all, 12,000 to 14,000 failed without a fault. With `15a9483`, 1,300 did.

**Cause.** A session became a bulk load by sending 64 writes within 20 ms. Sessions take turns at reading, so none of many did. Their writes had 4 s, which the [narrower windows](slow-link-collapse.md) exceeded.
Even in a detected load, the first 63 had only 4 s.

**Fix.** The wait for the rest of a command no longer counts towards the 20 ms. That left 2 and 608 errors in two runs. A refused write from the start of the burst now goes to its node once more, with the load's timeout.
Four runs then had no error.

**Cost.** A client that streams over a slow network counts as a bulk load, with 20 s. A first write that a leader has accepted but not committed within 4 s still gets `UNCERTAIN`.

**Tests.** `TestSlowlyReadBurstIsABulkLoad` and `TestOnlyTheFirstWritesOfABurstAreResubmitted`.
