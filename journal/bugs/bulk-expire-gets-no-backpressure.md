# Bulk pipelines of `EXPIRE` and of scripts got refusals instead of backpressure

**Found by** an independent tester (a model) of the [pacing of large entries](expire-bypasses-commit-window.md).

**Symptom.** Of 1,500 pipelined `EXPIRE`s of 100 KB values with uplinks of 50 Mbit/s, 1,055 to 1,206 get `TRYAGAIN` after about 12 s. As many `SET`s had 0 and 3 failures. Before that pacing, 1,042 got `UNCERTAIN`.

An independent test of ef148fdb found the same for scripts: about half of 16,000 that each rewrite 9 KB of JSON failed.

**Cause.** Backpressure counted the size of requests. The node reads all these at once, so their 10 s of resubmission end together, while the links need about 45 s.

**Not built.** Counting the 10 s from the connection's last success would be small, but lets a write of a dead client run later than the documented 20 s.

**A failed attempt** limited a bulk connection's unanswered writes that read their keys: 64 at first, one more for each success within 1 s, and one fewer otherwise.
Four nodes shared 100 Mbit/s, with round trips of 60 ms (three runs each; one more of each failed while loading its keys, with six clusters on one disk):

| | Without the limit | With it |
|---|---|---|
| Failures of 1,500 `EXPIRE`s | 1,136 to 1,201 | 16 to 49 |
| Last write after the client was cut off and had closed | 9 to 10 s | 47 to 49 s |
| 1,000 pipelined `INCR`s on unlimited links | 0.5 s | 0.8 to 1.0 s |

Small commands fit into the socket's buffer, so backpressure does not reach the client, and they run long after its timeout of 25 s. That trades refusals for [lost writes](write-outlives-connection.md).
A pipeline beyond the limit of 16,384 commands had [that tail too](unreachable-client-backlog.md): of 30,000 `EXPIRE`s, the last ran 41 s after the cut (one run). The attempt preceded that fix, and was not repeated with it.

**Fix.** `BulkWindow` limits a connection's unanswered writes to those that have finished in the last 4 s, separately for each command and script, from a start of 16.
It replaces the proxy's own window, which started at 1,000 writes of any kind. A write leaves it only after all earlier ones, so newer writes cannot starve a refused one.
A node does not apply it to commands such as `SET`, whose size shows their work, nor to a client that states deadlines.

Four nodes on four CPUs, with round trips of 60 ms. For `EXPIRE`, all their traffic shared 200 Mbit/s. One run each, unless two figures are given:

| Load | Before | After |
|---|---|---|
| 1,500 `EXPIRE`s of 100 KB at a node | 442 failed, 17 s | None failed, 25 s |
| The same through the proxy | Not run | None failed, 23 and 25 s |
| 16,000 scripts at a node | 8,635 failed, 28 s | None failed, 80 s |

With a `DBSIZE` after every 100 of those `EXPIRE`s, no command failed at a node or through the proxy.

Two estimators of the rate failed:

| Estimate | Result |
|---|---|
| The writes in the window at a write's start, divided by its latency | It counted finished writes behind a slow one: 25 of 130 failed with the mock |
| The largest delivery rate during one write's latency, as in BBR | Replies arrive in bursts, so the window reached twice its target. Two of four proxied loads had failures |

**Tests.** `bulk_window_test.go`, `TestBulkPipelineOfSmallCommandsOutlastsSlowAdmission` and `TestBulkLoadSendsFewWritesOfUnknownWorkUntilSomeComplete`.
A script that waits at the leader delays other writes, so the leader still refuses it and the connection resubmits it. `TestBulkScriptsWaitForTheirBudget` does the same in the simulator.
`TestBulkPipelineOfLongScriptsRunsEachOnceAndInOrder` uses a real node, and fails without bulk mode.

**Cost.** The script load completes 200 scripts a second instead of 260. A new load needs more round trips: 1,000 `EXPIRE`s of small values took 0.6 to 0.7 s instead of 0.2 s.
The window cannot foresee that one command's values become much larger within a load.
