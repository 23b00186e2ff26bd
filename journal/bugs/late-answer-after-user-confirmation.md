# A command behind a wait for confirmed users took over 4 s

**Found by** an independent tester (a model) of the engine.

**Symptom.** After a reboot of all voters, the second of two commands that were sent 40 ms apart got its answer after 4.2 to 4.7 s.

**Cause.** The socket still counted as drained after the first one's wait of 2 s. The second was read only after the next poll, and so got a timeout of its own.

**Fix.** The wait clears that flag.

**Regression.** The [arrival times of writes](../write-deadline.md) replaced that flag, and reads then took up to 4.4 s again. They now use the same arrival time after such a wait.

**Tests.** `TestWaitForUsersCountsTowardCommandsThatArriveMeanwhile`, `TestWaitForUsersCountsTowardTheTimeoutOfReads`.

**Cost.** One more read after such a wait.
