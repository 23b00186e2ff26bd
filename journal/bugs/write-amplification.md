# Small commands on large values exhausted the voters' memory

**Found by** independent testers (models) of the core and of resource limits.

**Symptom.** 1,000 pipelined `EXPIRE`s of 1 MiB values took gigabytes beyond `memory_limit`, and two of three voters died.

**Cause.** Budgets counted the request, but each proposal loaded its records and put them into an entry, all in one batch.

**Fix.** The leader charges loaded records to its memory for writes, and an entry's excess to admission. A write without room is refused by an entry
with `TRYAGAIN`, which also answers a resent copy. Refusing, unlike waiting, cannot deadlock on memory that later proposals hold. One step evaluates at most 8 MiB.

**Test.** `TestSmallCommandsOnALargeValueStayWithinTheMemoryLimit`.

**Cost.** Most commands of such a burst get `TRYAGAIN`, and each has still read its value. Speed is not measured.
