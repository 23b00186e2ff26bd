# Reads of expiring keys crossed the WAN

**Found by** independent testers (models) of the core and of the clients.

**Symptom.** Beside `ONCE`, or 150 keys with one deadline, most reads of other keys at their deadlines took 200 to 420 ms.

**Cause.** Id-keys or a shared deadline filled the leader's sample of 32, so the other keys were sealed late or never.

**Fix.** Id-keys do not count, up to 1,024. If a full sample has few distinct deadlines, the leader seals that whole second in advance.

**Tests.** The scenarios `key-expires-locally-beside-id-keys` and `key-expires-locally-beside-shared-deadline`.

**Cost.** The leader reads each id-key once more; not measured. In such a second, seals come up to the full second before a deadline.
