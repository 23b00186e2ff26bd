# `changes` never passed a frame that took over 3 s

**Found by** an independent tester (a model) of the change reader.

**Symptom.** On a healthy cluster, `changes` and a resumed `restore` failed at an `MSET` of 15 MB at 20 Mbit/s, or a backlog of 4 MB at 2.4 Mbit/s (4 of 4 runs). `15a9483` has it too.

**Cause.** A read of an HTTP chunk blocks until its buffer is full, so the timeout for silence covered a whole frame.

**Fix.** Each read takes at most 16 KiB. The tester's script then got that `MSET` in 6.6 s (one run).

**Test.** `internal/changestream/response_test.go`.

**Cost.** One timer reset for each 16 KiB, which was not measured.
