# The proxy's resident size far exceeded the memory that it counts

**Found by** a model, with clients that do not read their replies.

**Symptom.** The proxy counts 512 MiB. With 60 clients that each requested 200 MiB it reached 1.4 GiB resident, and 2.2 GiB once it kept the replies that fit.

**Cause.** A connection's unsent replies were copied into one growing buffer. Go's collector then lets the heap double.

**Fix.** The queue keeps large replies by reference, and small ones in chunks of 64 KiB. That run now reaches 1.4 GiB again. A soft limit for the heap could lower that, but would make the
collector thrash when many connections need more. The documentation states the size instead.

**Cost.** One system call for each chunk. Speed is not measured.

**Test.** `TestSenderKeepsTheOrderWithoutLargeCopies`.
