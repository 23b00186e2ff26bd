# A renewal waited for a stalled disk until its key had expired

**Found by** a simulation of [an earlier fix](renewal-after-burst-at-leader.md), after which it was listed as an exception. An independent test of ef148fdb counted it as a broken promise.

**Symptom.** A renewal arrived 1.4 s early behind a burst of writes, while its node's reads from disk stalled. It replied 0.

**Cause.** The origin sends a waiting renewal at once if its key expires soon, and learns that from a load of the record. It waited for that load without a limit.

**Fix.** After 50 ms, the origin assumes that the key expires soon, and sends the write within the reserved rate. Beyond that rate the write keeps waiting, and the leader [refuses it](../late-renewals.md) if the key has expired meanwhile.

**Tests.** The scenarios `renewal-passes-window-while-its-disk-stalls` and `renewal-that-waits-for-its-disk-is-refused`, each with a mutation.

**Cost.** While loads are slow, conditional writes of keys that do not expire also use the reserved rate.
