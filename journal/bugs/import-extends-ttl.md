# Import extended the deadlines of a server's keys

**Found by** an independent tester (a model) of the tools.

**Symptom.** With `--max-rate 100`, deadlines were up to 10 s late if the source lacked `PEXPIRETIME` or its user had key patterns.

**Cause.** A `PTTL` reply was sent as `PX` however long the record had waited. The probe for `PEXPIRETIME` took the denial of its empty key for a missing command.

**Fix.** Each attempt subtracts the monotonic time since the reply. A denial of the key counts as support.

**Tests.** `TestQueueDelayDoesNotExtendTimeToLive`, `TestKeyPatternsDoNotHideAbsoluteExpiry`.

A tester of that fix showed deadlines 2.1 to 2.8 s late with a source at 8 Mbit/s, because the replies waited behind up to 4 MiB of values.
A second `PTTL` after the values now shortens the time, at one more round trip for each batch (`TestTransferOfValuesDoesNotExtendTimeToLive`).
The first version had only that second one. Another tester showed that a key that was rewritten in between got its old value without a TTL (`TestValueDoesNotGetLongerTimeToLiveOfLaterWrite`).

**Limit.** Without `PEXPIRETIME`, a deadline is still late by up to the latency of that reply and of its write, and a key that expires while it waits counts as loaded.

**Cost.** With only `PTTL`, a second one for each key with a TTL, and one more round trip for each such batch. Speed is not measured.
