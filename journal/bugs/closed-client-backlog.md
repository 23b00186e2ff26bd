# A node executed buffered writes long after their client had closed

**Found by** an independent tester (a model) of bulk loads and abandoned writes.

**Symptom.** Without a fault, go-redis timed out after 25 s on 300 pairs of `SET` and `DBSIZE` or `SCAN`. Freezes made 25 s after its close were undone: 14 to 30 of 300.
It was a regression since 15a9483, whose `DBSIZE` did not wait for writes.

**Cause.** A node looked for a close only when it read the socket, and one buffer of such commands takes a minute.

**Fix.** The check that writes make every 500 ms also looks for a reset, with which a closed client answers the next reply. A client that has closed only its side sends none.
The tester's script then undid no freeze (one run).

**Test.** `TestBacklogIsRefusedOnceAReplyHasResetTheConnection`.

**Cost.** No further system call.
