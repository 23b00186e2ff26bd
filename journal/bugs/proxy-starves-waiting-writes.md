# The proxy refused writes of a few thousand connections

**Found by** an independent tester (a model) of the proxy.

**Symptom.** `valkey-benchmark` with 4,000 connections of `SET` got `TRYAGAIN timeout before the write could start`. The node itself served 8,000.

**Cause.** A released link woke the oldest write that waited to dial, but stayed available to all. If a newer write took it first, the oldest went to the end of the queue. `b1d367f` failed only with more connections, probably because it had one thread.

**Fix.** The link is reserved for the session that it wakes.

**Test.** `TestReleasedLinkIsReservedForTheOldestWaitingSession`.

Each cell has the highest latency of each run of 40,000 writes. Three voters, the proxy and the client shared four CPUs of a busy machine.

| Connections | The proxy of `b1d367f` | Before | After |
|---|---|---|---|
| 4,000 | 2.9, 1.7 and 1.8 s | Error, 3.0 s, error | 1.2 and 1.3 s |
| 8,000 | Errors in 5 of 5 | Errors in 5 of 5 | 2.1 and 1.7 s |
| 12,000 | Error | Not run | 2.2 s |
| 16,300 | Errors in 2 of 2 | Not run | Error, 2.5 s |

With 16,300 connections, the log showed that the limit of 20,000 file descriptors was reached.
