# A pipeline that had timed out overwrote later writes

**Found by** an independent tester (a model) of the clients.

**Symptom.** redis-py sent 8,000 `SET`s with the documented timeout of 5 s. The node was paused, the client closed its connection, and another site froze every key.
After the resume, up to 236 freezes were undone at a node, and up to 186 through the proxy.

**Cause.** A bulk load's writes have 10 s more at a node, and the check for a [closed connection](write-outlives-connection.md) covered only those that the node read after the pause.
The resumed node extended and resent those that it had read before, and resubmitted refused ones. The proxy waited 20 s for room in its window, and then sent the rest of its buffer to a fallback site.

**Fix.** A node extends no write that is over 1 s past its deadline, and resubmits none that preceded a stall of 3 s. Without the former, the latter changed nothing.
After any wait of over 4.5 s, as for its window or for a slot, the proxy waits 500 ms for its replies to reset a closed connection, and refuses the writes if it is closed.
A bulk write can still be in progress at 5 s without a pause, so docs/clients.md now gives such writers 25 s.

**Tests.** `TestBulkWriteIsNotResentAfterAPauseOfItsNode`, `TestBulkWriteIsNotResubmittedAfterAStall`, and those of `internal/redis/proxy/abandoned_linux_test.go`.
The tester's script undid no freeze in 6 rounds at a node and 6 through the proxy, with its timeout of 5 s.
While only the wait for the window had the check, the tester saw one undone freeze in 18 rounds through the proxy.

**Cost.** After such a pause, a bulk load that is still connected gets errors for its writes in progress. Through the proxy, a client that has half-closed gets `TRYAGAIN` after such a wait.
