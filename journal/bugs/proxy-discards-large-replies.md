# The proxy refused pipelined reads of over 128 MiB

**Found by** an independent tester (a model) of the clients and the proxy.

**Symptom.** Of 200 pipelined `GET`s of 1 MiB, about 130 got `TRYAGAIN`. A node answers them all.

**Cause.** All replies of a slot's batch must come from one attempt, so the proxy held them until the last had arrived, and discarded those above its memory limit.

**Fix.** It answers the reads that fit, and repeats the others once there is room. They keep their slot meanwhile, so no later command of it overtakes them. Pausing the link instead could deadlock:
the reply that the client needs next may be behind the pause. If a repeated read fails, all that wait get `TRYAGAIN`, so an outage costs one timeout.

**Cost.** The node sends such replies more than once. Of 600 reads of 1 MiB over 20 keys, none failed instead of 464, in 4.8 s instead of 4.2 s (one run each, on a busy machine).

**Tests.** `TestPipelinedReadsOfLargeValuesSucceed`, and `internal/redis/proxy/deferred_test.go`.

**Not fixed** (`TestLargeReadsBetweenWritesOfTheirSlotSucceed`). A read is not repeated once a later write of its slot has been sent.
A node has the same limit for reads behind a write of their key: of `SET` and 200 `GET`s, it refuses 111. A fix would have to hold the later writes for a write latency.

**A failed attempt** made the proxy hold a read once its slot had 32 unanswered ordered requests, until those were answered. It then ran as a batch, which can be repeated.
With round trips of 200 ms and values of 1 MiB, whose client began to read after 3 s (three runs each):

| Pipeline | Errors before | With the attempt |
|---|---|---|
| `SET` and 200 `GET`s of one slot | 69 | 0 |
| `SET` and 20 `GET`s in each of 20 slots | 225 to 226 | 225 to 234 |
| 500 pairs of `INCR` and `GET` of one small key | 0, in 1 s | 20 to 64, in 13 s |

The size of a reply is unknown when its read is sent, so any such limit also serializes pipelines of small values.

Pausing the link of such reads would not deadlock, since an ordered link belongs to one client. It was rejected by argument: the replies then exceed the node's limit instead, and the write behind them becomes `UNCERTAIN` if the client reads slowly.
