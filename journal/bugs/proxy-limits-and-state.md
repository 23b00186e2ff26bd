# The proxy broke its limits, and misjudged state

**Found by** independent testers (models) of the clients, of access control and of resource limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Over 3 GiB resident with a limit of 512 MiB | Open transactions, input buffers and partial batches were not counted | They are | `TestTransactionsAndPartialBatchesCountTowardsTheMemoryLimit` |
| Answers took up to 8 s | Each dial and each wait had its own timeout | One deadline for each command | `TestWaitBehindAWriteCountsTowardsTheTimeout` |
| SIGTERM dropped commands that were read | One flag stopped both reading and executing | Two flags | `TestStoppingProxyAnswersTheCommandsThatItHasRead` |
| No fallback from a partitioned node | A health check's authentication error counted as health | The node keeps its state, and another accepted user takes over | `TestHealthChecksOutliveTheirUser` |
| A read behind another key's write failed with its node | Ordered requests were never resent | It is resent unless a sent write shares an argument | `TestReadBehindAWriteOfAnotherKeyGoesToTheNextNode` |
| `CLIENT PRIORITY` made `EXEC` return nil; `CLIENT KILL` closed an unrelated connection | The priority counted as identity; the proxy's IDs went to a node | The watch stays; `CLIENT KILL` is refused | `TestClientCommandsAffectNeitherAWatchNorOtherConnections` |
| A library could resend a refused transaction without its `WATCH` | `EXEC` got `TRYAGAIN` | It gets `EXECABORT` | `TestRefusedTransactionWithWatchIsAborted` |
| A client got `CLUSTERDOWN_PIPELINED` because of another client | `CLIENT SETINFO` stayed on a pooled connection | The proxy keeps it, and chooses the code for each client | `TestOnlyALibraryThatPipelinesWritesGetsPipelinedRefusals` |
| `SCAN` and `DBSIZE` missed their pipeline's writes | Commands without keys had no order | They run alone | `TestKeyspaceCommandsFollowTheWritesOfTheirPipeline` |
| `EXEC x` left the transaction open | It was an ordinary error | It aborts the transaction | `TestExecWithArgumentsEndsTheTransaction` |

**Cost.** `CLIENT KILL` must be sent to a node. The end of a pipeline of many `WATCH` transactions is refused after 4 s. Speed is not measured.
