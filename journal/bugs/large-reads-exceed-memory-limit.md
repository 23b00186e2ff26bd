# Concurrent large reads took a node above `memory_limit`

**Found by** an independent tester (a model), whose 1,500 connections took a voter of 256 MiB to 379 MiB. The fix's author (a model) then found worse variants.

**Cause.** The budget counted a reply only after it was built. Heap profiles showed three uncounted uses, and the earlier guess that the collector fell behind was wrong:

- Up to 256 reads loaded their values at once.
- A connection kept the 2 MiB of its last value and reply while its next read waited for a thread.
- The pool of workspaces passed those buffers to connections that then waited for a mutex.

**Fix.** A read that needs the disk asks the index for the size of its records, and from 64 KiB it waits for a permit of as many bytes. It holds that until its reply is sent or counted.
A large reply from the cache leaves the event loop only with a permit. A connection keeps large buffers only if the budget could hold as much for every connection.

Three voters of 256 MiB on four CPUs, with three rounds of 1,500 connections at one of them. Peak resident MiB, and the share of successful reads:

| Command | Before | After |
|---|---|---|
| `GET` of 1 MiB | 346, 96% | 144, 100% |
| Two of those, pipelined | 1,262, 84% | 143, 76% |
| `MGET` of two such values, after 100 MiB of writes | 1,913, 51% | 256, 34% |
| `MGET` of 20 values of 50 KB | 382, with permits for the disk alone | 191 to 215, 98% |

Reads that follow a write of their connection take two other paths. A batch of reads that had waited for the clock retained every reply until its last read, and a queued read of cached records took no permit.
With those fixed too, such loads peaked at 147 MiB instead of 348 and 325.

**Failed attempts.** With one permit for each slot of an `MGET`, the first values filled the budget while the second ones waited, and 23 of 4,500 succeeded.
Dropping the buffers only while a read waited for a permit left the last row at 281 to 363 MiB.

**Tests.** `internal/redis/resp/large_read_test.go` and `TestBatchRetainsNoFinishedRead`.

**Cost.** More reads time out in such an overload. An uncached read looks its keys up in the index twice. With 1 to 200 connections, the rate of large `GET`s was the same within the noise of two alternating runs.
