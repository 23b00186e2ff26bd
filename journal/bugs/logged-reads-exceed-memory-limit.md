# Large reads between pipelined writes take a node above its memory limit (open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a `memory_limit` of 256 MiB, 300 connections to one node repeated the pipeline `SET k x NX; GET k; SET k x NX` for 8 s, on values of 900 KB. The node also fetched snapshots, so hundreds of commands got `UNCERTAIN`.

| Run | Peak of the clients' node, MiB |
|---|---|
| At a non-voter, four runs | 491, 508, 559, 217 |
| At a voter | 354 |
| The writes have another key, so the read is local | 216 |
| 100 connections | 218 |
| A limit of 1 GiB, and 1,000 connections | 604 |
| `ef148fdb`, three runs | 360, 352, 219 |

**Cause,** partly traced. A read between writes of its key goes through the log. It takes no [permit](large-reads-exceed-memory-limit.md), and the origin charges only the bytes of its request.
In one heap profile, 290 of 358 MB were received peer messages. What retains them is unknown: a write's reply aliases its whole message, and a lagging node keeps its unreleased entries.

**No fix was attempted.** The origin could charge the size of its own copy of the value, as it charges [scripts](expanding-scripts-overload-voters.md).

**Test.** `TestOriginCountsTheRepliesOfLoggedReads` (expected to fail) shows only the missing charge.

**Cost.** None: the product is unchanged.
