# `changes` ended seconds after its `--timeout`

**Found by** an independent tester (a model) of the tools, for the first two rows below, and by the fix's author.

**Symptom.** One run each, on world8 with SIGSTOP:

| Paused nodes | `--timeout` | Ended after | With the fix |
|---|---|---|---|
| All, before the start | 1 s | 5.0 s | 1.0 s |
| The same | 6 s | 10.6 s | 6.0 s |
| All, during the run | 6 s | 8.9 s | 6.0 s |
| The same | 1 s | 4.0 s | 3.9 s |
| 7 of 8, before the start, with a cursor file | 15 s | 28.5 s | 16.2 s |
| 7 of 8, before an `export` | 15 s | 25.2 s | 25.2 s |

**Cause.** The timeout was checked only between attempts to connect. The read then counted from its first failure, without the 3 s of silence that detect it and without the steps of the start.

**Fix.** The timeout cancels an attempt to connect. A read counts that silence, and also the start if it found no serving node.

**Tests.** `TestConnectToSilentNodeEndsAtTimeout`, `TestSilenceCountsTowardTimeoutOnce`, `TestStartupWithoutServingNodeCountsTowardFirstTimeout`.

**Cost.** A `--timeout` below the time of the first connection now fails. Backups and restores give up on silent nodes after 60 s instead of 63.

**Open** (`timeout-waits-for-silent-node`, `TestExportFromSilentNodeEndsAtTimeout`). A silent node is still waited for: 3 s in a read, 5 s for the request for retention, and 20 s for a snapshot. The other nodes then get up to 3 s.
Shorter waits were not built: one paused node, or one that is slow to open a snapshot, would fail a command that the cluster can serve.
