# Scripts waited for their compilation without a limit

**Found by** an independent test of ef148fdb.

**Symptom.** 600 connections each sent a new script of 33 KB. The replies took up to 26 s, and another client's first call of a script of 600 bytes took 25 s.

**Cause.** The compilations of a node or proxy waited for one mutex, with no deadline.

**Fix.** They wait in a queue that serves the smallest source first, until the command's deadline. A node then answers `TRYAGAIN`, and a proxy leaves the compilation to a node. `SCRIPT LOAD` gets `ERR`, because a refusal of a command without keys has no `_PIPELINED` that would keep a library from resending its pipeline.

**Test.** `TestCompilationWaitsUntilItsDeadline` and `TestSmallestSourceIsCompiledFirst`.

**Cost.** A continuous flood of small new scripts gets larger new ones refused.
