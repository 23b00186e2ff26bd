# Client libraries resent a refused write after its successor

**Found by** an independent tester (a model) of the clients.

**Symptom.** With the documented settings and no fault, a burst of `SET key unfrozen`, `SET key frozen` left up to 26% (redis-py) and 5% (ioredis) of the keys unfrozen, although every call succeeded.

**Cause.** The node refused the first write with `TRYAGAIN` and applied the second. Both libraries then resent the first. Reading the libraries showed two more forms: go-redis with its defaults repeats a whole
pipeline whose first reply is a refusal, and redis-py does so after any `LOADING`.

**Fix.** Once a library's connection has pipelined a write, its three refusal codes get the suffix `_PIPELINED`, which no library knows (internal/redis/resp/resend.go). A program that tests the prefix still matches.
The reply to a sole write waits until the connection has read its available input.

A window remains at the first concurrent write of a connection: a write that arrives after the refusal was sent looks the same whether the library still holds the refused one for a resend, or the application has given it up.
The documented settings close it, by turning off these resends in ioredis and redis-py. Never sending the plain codes would close it too, but would take the automatic resend from every single command.

**Tests.** `TestRefusalInPipelineWithWriteHasCodeThatNoLibraryResends`, `TestDefaultGoRedisDoesNotRepeatPipelineAfterRefusal` (a debit of 140 before the fix), and `TestBurstOfClusterClientKeepsOrderOfWrites` in test/clients.

**Cost.** Three new error codes. Applications see refusals that their library used to hide. Speed is not measured.
