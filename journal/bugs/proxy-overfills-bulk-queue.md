# The proxy failed bulk loads of transactions on one key

**Found by** an independent tester (a model) of the proxy.

**Symptom.** Of 700 transactions or `ONCE` commands on one key in bulk mode, 78% got `TRYAGAIN` and a few `UNCERTAIN`. A node stored all in 90 s.

**Cause.** The proxy's window starts at about 1,000 writes, whose deadlines run while they wait at the node. The node combines plain commands that repeat a key, but runs these one at a time.

**Fix.** The proxy stops reading while a slot's requests that repeat a key would take four write latencies. A limit on all transactions of a slot needs no keys, but would also serialize loads of distinct keys with one hash tag.
All 700 now succeed in 82 s. Beside them, 10,000 `ONCE` commands on distinct keys of one slot took 2.0 s, and 50,000 `INCR`s of one key 7.3 s.

**Tests.** `internal/redis/proxy/bulk_mode_test.go`.

**Cost.** In bulk mode, a request whose slot has an unanswered write is parsed twice.
