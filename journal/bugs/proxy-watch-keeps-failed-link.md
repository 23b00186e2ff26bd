# After one failed `WATCH`, every later one on that proxy connection failed

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** Long after a node's pause, 20 of 20 transactions of redis-py got `TRYAGAIN`.

**Cause.** The proxy kept the failed link until `EXEC`, `DISCARD` or `UNWATCH`, and redis-py sends none after a failed `WATCH`.

**Fix.** `WATCH` replaces a failed link.

**Test.** `TestWatchReplacesAFailedLinkAndKeepsTheTransactionFailed`.

**Cost.** None. The next `EXEC` still returns nil, since an earlier watch may be lost.
