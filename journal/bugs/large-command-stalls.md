# Large commands stalled other clients

**Found by** independent testers (models) of resource limits and of backup.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `DEL`s of 1,000 keys failed unrelated reads for 20 s | Each key was compared with each key of every pending entry, in one engine call | Sorted key hashes, one merge for each entry, and a bound on one step | `TestOneStepEvaluatesABoundedNumberOfKeys` |
| One `MSET` of 4 MiB failed other writes for 4 s | Its whole cost came out of an idle leader's credit | A write takes at most 600 ms of credit; the rest limits only other large writes | `TestSmallWriteSucceedsAfterALargeOne` |

A limit of 250 ms let values of 1 MiB overload simulated nodes: the slowest small write took 4.9 s, against 3.9 s with 600 ms and 2.6 s before the change (one run each).

**Cost.** Very large writes can exceed the admission rate for a while. Speed is not measured.
