# Short commands that create large values overloaded the voters

**Found by** an independent test of ef148fdb.

**Symptom.** 300 connections sent `SETRANGE key 1000000 x` for 4 s. Over 100 got `UNCERTAIN`, reads of other keys took up to 1.1 s, and a voter exceeded its `memory_limit` of 256 MiB. `SET` with values of that size had none of these effects.

**Cause.** The origin's memory limit and window counted only the request, so it sent the whole burst to the leaders. They learn an entry's size only by building it.

**Fix.** The origin counts the offset of `SETRANGE` like the bytes of a value. The size that a script writes is unknown before it runs, and [is predicted](expanding-scripts-overload-voters.md).

**Test.** `TestOriginCountsTheValueOfSetRange`.

**Cost.** A `SETRANGE` at a high offset is queued and refused as early as a `SET` of that size.
