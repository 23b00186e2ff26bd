# A bulk pipeline of `EXPIRE` gets refusals instead of backpressure (open)

**Found by** an independent tester (a model) of the [pacing of large entries](expire-bypasses-commit-window.md).

**Symptom.** Of 1,500 pipelined `EXPIRE`s of 100 KB values with uplinks of 50 Mbit/s, 1,055 to 1,206 get `TRYAGAIN` after about 12 s. As many `SET`s had 0 and 3 failures. Before that pacing, 1,042 got `UNCERTAIN`.

**Cause.** Backpressure counts the size of requests. The node reads all these at once, so their 10 s of resubmission end together, while the links need about 45 s.

**Not fixed.** Counting the 10 s from the connection's last success would be small, but lets a write of a dead client run later than the documented 20 s.

**A failed attempt** limited a bulk connection's unanswered writes that read their keys: 64 at first, one more for each success within 1 s, and one fewer otherwise.
Four nodes shared 100 Mbit/s, with round trips of 60 ms (three runs each; one more of each failed while loading its keys, with six clusters on one disk):

| | Without the limit | With it |
|---|---|---|
| Failures of 1,500 `EXPIRE`s | 1,136 to 1,201 | 16 to 49 |
| Last write after the client was cut off and had closed | 9 to 10 s | 47 to 49 s |
| 1,000 pipelined `INCR`s on unlimited links | 0.5 s | 0.8 to 1.0 s |

Small commands fit into the socket's buffer, so backpressure does not reach the client, and they run long after its timeout of 25 s. That trades refusals for [lost writes](write-outlives-connection.md).
A pipeline beyond the limit of 16,384 commands had [that tail too](unreachable-client-backlog.md): of 30,000 `EXPIRE`s, the last ran 41 s after the cut (one run). The attempt preceded that fix, and was not repeated with it.

**Test.** `TestBulkPipelineOfSmallCommandsOutlastsSlowAdmission` is expected to fail. It has a mock of the engine.
