# A renewal that was delayed on its way to the node extended another client's lock

**Found by** an independent tester (a model) of [the fix for recreated keys](late-renewal-finds-recreated-key.md), whose own test had used a margin at which the first attempt was overdue.

**Symptom.** Packets to the nodes were dropped for 1.4 or 2.6 s, from the start of a `PEXPIRE` until its key had expired and another client had created it. TCP then delivered the first attempt, which replied 1:
9 of 9 calls of the Go client, and the proxy's first write in each run.

**Cause.** Both sent `CLIENT START` only for a write that had already waited, so the node dated this one by its late arrival.

**Fix.** They send it for every write that it protects. [That had been rejected](renewal-waits-in-client.md) because a new leader refused waiting writes of any recently deleted key, which it no longer does.
The start cannot be derived from `CLIENT DEADLINE`, since the node does not know the call's timeout.

**Test.** `TestStartIsReportedBeforeTheWriteHasWaited` replaces a test that required the omission. In the tester's script, the three Go calls and the proxy's first write got `TRYAGAIN` (one run with each delay).

**Cost.** One more command of about 40 bytes before a write, unless the previous one started in the same millisecond. Its CPU time was not measured. A node of `ef148fdb` answers it with an error, which is ignored.
At a distant node, or after an idle time, the stated start can be over 10 ms early. The write then counts as waiting, so a failover can refuse it if its key expires meanwhile.
