# A removed user's write through the Go client was uncertain

**Found by** an independent test of ef148fdb.

**Symptom.** After `retire-passwords` or `user remove`, the next write ended with `ErrUncertain` after 4 s. It had no effect.

**Cause.** The same as [in the proxy](proxy-hides-noauth-of-write.md): the node refused the `CLIENT DEADLINE` ahead of the write, and the router took the write for lost.

**Fix.** A node runs nothing after `NOAUTH`, so the connection's unanswered attempts count as unsent, and end with that refusal.

**Test.** `TestWriteOfRemovedUserIsRefused`.

**Cost.** None.
