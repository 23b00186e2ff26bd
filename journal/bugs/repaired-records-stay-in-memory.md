# Repaired records stayed in memory until a restart

**Found by** a model's audit of the memory that `memory_limit` does not count. It was not reproduced on real processes.

**Symptom.** After the repair of 256 records of 1 MiB, a node would keep 256 MiB on its heap.

**Cause.** The map that counts the repairs also held each fetched record, for the cursors that predate its repair.

**Fix.** A record of over 4 KiB is released once it has been appended, and still counts toward the 256 repairs. The others total at most 1 MiB.
A cursor reads a released record at its new location, as it already did in a salvaged store.

**Not built.** A limit in bytes on the repairs would declare a small node's store corrupt sooner.

**Test.** `TestLargeRepairedRecordsDoNotStayInMemory`.

**Cost.** An export fails if such a record is repaired and then overwritten before the export reads it (`snapshot-meets-overwritten-damage`).
While a full disk delays the appends, the fetched records still stay in memory.
