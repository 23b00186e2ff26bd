# Large forwarded reads exceeded `memory_limit`

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** One client pipelined 200 `MGET`s with replies of 15 MiB at a node that did not hold the keys. With a `memory_limit` of 256 MiB, the holder reached 645 MiB, and other clients' commands failed.

**Causes.**

- Only loads of several large values were serial. An `MGET` that names one value of 1 MiB 15 times was not, so 32 workers each built such a reply.
- A reply was refused for a full queue only after it was built. The check omitted the outbox, and the queues to other peers.
- At the origin, one queued reply of 15 MiB took all the room for commands.

**Fix.** The size of a load counts each reference to a key. The engine starts one large load at a time, and refuses it first if its reply has no room.
A message counts in the driver's queue for at most the limit of messages.

Real processes at 256 MiB, on a busy machine, with repeated keys:

| Load | Peak of the holder in MiB | Failed commands of four other clients |
|---|---|---|
| 200 reads on one connection (two runs; without the last change) | 686 and 701, then 197 and 203 | 1 and 1, then none |
| 50 reads on each of eight connections (one run, then two) | 674, then 193 and 197 | 5, then none |

With distinct keys the peak was 215 MiB before, and 212 after.

At first the sum of the queues had the limit of one, so a failed peer's queue got another node's reads refused for 3 s. A second tester found that, and the sum now has twice the limit.

**Tests.** `TestRepliesToForwardedReadsStayWithinTheQueueLimit`, `TestQueuesOfAllPeersShareTheLimitForLargeReplies`, `TestQueuedLargeMessageLeavesCapacityForCommands`. All fail without the fix.

**Cost.** None measured. As before, most reads of such a pipeline get `TRYAGAIN`.
