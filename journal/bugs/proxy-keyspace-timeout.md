# The proxy answered a pipelined `SCAN` or `DBSIZE` after 4.2 s

**Found by** a model, as the remainder of [an earlier fix](proxy-limits-and-state.md).

**Symptom.** At a proxy that was cut off, such a command behind a write, and the commands behind it, failed 200 ms late.

**Cause.** Its first timer was always the fallback delay of 250 ms, even if the write had used up the timeout.

**Fix.** The timer ends at the answer deadline. Behind a bulk load, whose timeout is longer, the command's 4 s begin when it is sent.

**Tests.** `internal/redis/proxy/keyspace_timeout_test.go`.

**Cost.** Behind a write that times out, the command gets `TRYAGAIN` even if another node could have answered it.
