# A busy cluster client's writes of a moved slot were refused without end

**Found by** an independent tester (a model) of the clients and the tools.

**Symptom.** After a node's restart, an ioredis writer with steady writes sent a freeze for one of that node's slots every 2 s. Of 20, 19 got `TRYAGAIN_PIPELINED`, with no fault in progress.

**Cause.** A [queued `MOVED`](redirection-reorders-writes.md) becomes a refusal unless another command for a moved slot follows within 150 ms. A refusal makes no library reload its map, and the node kept no record of it.

**Fix.** After one such refusal under a slot map, the node serves the connection's commands.
A first fix tried again after 5 s of frequent commands for moved slots. The next tester (a model) showed that a task that awaits each write is frequent but never confirms, so 8 of its 599 writes failed.
An unconfirmed `MOVED` would bring the reordering back.

**Test.** `TestBusyConnectionIsServedAfterUnconfirmedRedirection`. In the tester's script, one of the 20 freezes now fails, as it did with `MOVED` before the regression.

**Cost.** Such a client keeps its old map until it sends a command for a moved slot at an idle connection, slots move again, or it polls the map. Its node serves or forwards those commands meanwhile.
