# The Go client resent a timely renewal after its key had expired

**Found by** an independent test of ef148fdb.

**Symptom.** Two of three voters were paused from 6 s before a key's deadline until that deadline. A `PERSIST` that the Go client started 5.8 s early returned 0, where a plain connection got an error.

**Cause.** The promise for renewals that are 5 s early rests on the 4 s deadline of a write. The client resends a call for 10 s, and each attempt was a new arrival.

**Fix.** An attempt of a call that is over 1 s old states its age in `CLIENT CALL`, and the leader [refuses it](../late-renewals.md) if its key may have expired since.

**Tests.** The scenario `new-leader-refuses-resent-renewal-of-deleted-key`, with three mutations, `TestAgeOfACallPrecedesItsArrival` and `TestLateAttemptStatesTheAgeOfItsCall`.

**Cost.** After an outage of over 5 s, a conditional write of a key that has expired or was recently deleted fails, where it used to run on the absent key. Before cluster version 10, the client still has the bug.
