# Import extended the deadlines of a server's keys

**Found by** an independent tester (a model) of the tools.

**Symptom.** With `--max-rate 100`, deadlines were up to 10 s late if the source lacked `PEXPIRETIME` or its user had key patterns.

**Cause.** A `PTTL` reply was sent as `PX` however long the record had waited. The probe for `PEXPIRETIME` took the denial of its empty key for a missing command.

**Fix.** Each attempt subtracts the monotonic time since the reply. A denial of the key counts as support.

**Tests.** `TestQueueDelayDoesNotExtendTimeToLive`, `TestKeyPatternsDoNotHideAbsoluteExpiry`.

**Limit.** Without `PEXPIRETIME`, a deadline is still late by up to the latency of its write, and a key that expires while it waits counts as loaded.
