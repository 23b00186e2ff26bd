# `changes` ended seconds after its `--timeout`

**Found by** an independent tester (a model) of the tools, for the first two rows below, and by the attempt's author.

**Symptom.** One run each, on world8 with SIGSTOP:

| Paused nodes | `--timeout` | Ended after | With the attempt |
|---|---|---|---|
| All, before the start | 1 s | 5.0 s | 1.0 s |
| The same | 6 s | 10.6 s | 6.0 s |
| All, during the run | 6 s | 8.9 s | 6.0 s |
| The same | 1 s | 4.0 s | 3.9 s |
| 7 of 8, before the start, with a cursor file | 15 s | 28.5 s | 16.2 s |
| 7 of 8, before an `export` | 15 s | 25.2 s | 25.2 s |

**Cause.** The timeout was checked only between attempts to connect. The read then counted from its first failure, without the 3 s of silence that detect it and without the steps of the start.

**Attempt, undone** (3ebfa78). The timeout cancelled an attempt to connect. A read counted that silence, and also the start if it had found no serving node.
A tester (a model) of it showed a worse bug. If the nodes returned 50 s into the default timeout, the search for a node that retains the changes lost its 15 s.
`changes` then called a valid cursor "no longer retained", and advised a reload (2 of 2 runs).

**Fix** of the two parts that do not touch that search: the timeout cancels an attempt to connect, and an export's wait for the start of a snapshot.
`TestConnectToSilentNodeEndsAtTimeout` and `TestExportFromSilentNodeEndsAtTimeout` were expected failures.

**Open** (`timeout-waits-for-silent-node`): a running read counts only from its first failure. `TestReadFromSilentNodeEndsAtTimeout`.
A strict limit would also count the silence of a node that is opening a large snapshot, or of one paused node before its failover, and so end reads that now succeed with a short `--timeout`.
