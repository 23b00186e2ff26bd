# A suspended client could resend a write after its ID key had expired

**Found by** an independent test of ef148fdb, by reading.

**Symptom.** None was seen on a real machine. If the client's machine is suspended between two attempts, its monotonic clock stops, so the call outlasts its deadline and its deduplication.

**Cause.** Only the client's own clock bounded the time from the first attempt to the last.

**Fix.** The router already samples the nodes' elapsed clocks. If one has advanced 10 s more than its own since a write started, it does not resend that write. A deadline that is based on an earlier sample has passed at the node, so no resend is accepted before that detection. It misses a suspension after which only nodes answer that are new or have restarted.

**Test.** `TestWriteIsNotResentAfterSuspension`.

**Cost.** Such a write ends with `ErrUncertain`.
