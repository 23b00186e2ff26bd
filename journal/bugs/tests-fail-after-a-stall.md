# Thirteen tests failed whenever a process stalled for seconds

**Found by** CI, which failed twice on them. An independent test of `ef148fdb` then reproduced each with SIGSTOP. In every case the product had answered correctly.

| Tests | Cause | Fix |
|---|---|---|
| `TestRecoveryFromConflictingHistories`, `TestRecoveryWithoutDestroyedVoters` | A write that is forwarded to a stalled node gets `UNCERTAIN`, not `CLUSTERDOWN` | Repeat until `CLUSTERDOWN`, and fail at once on a success |
| `TestChangesOfCompressedValuesSurviveRangeMove` | Each `SET` had to succeed at its first attempt | Repeat it. Each attempt with an unknown outcome excuses one repeated change |
| `TestFullIndexRefusesNoOverwrite` | Refused batches counted toward the limit of batches | Count each batch once |
| Five tests of the proxy's timeouts, and `TestRunAvoidsFailedNode` | They sleep for a part of a real timeout, and expect that the rest remains | `stalltest.Run`, also for the proxy's other tests with a short timeout |
| `TestOneFailureAnswersAllDeferredReads`, `TestLargeReadsBetweenWritesOfTheirSlotSucceed` | The timeouts of a dial and of a silent link were constants | They are options of the router, which the fixture sets to a minute |
| `TestTCPCrossesMTUBlackHole` | One case had a handshake timeout above that of unacknowledged bytes, unlike production | Both cases have the short one. It still failed 2 of 3 paused runs, because a stall ends the connection with an error before it counts as half-open, so it also uses `stalltest.Run` |

`stalltest.Run` measures how late a goroutine of the process runs. It repeats a failed scenario only if those delays added up to 100 ms before the failure, and at most four times.
Every assertion is unchanged. Virtual time would be better, but the proxy's event loops need real sockets, which `testing/synctest` cannot wait for.

**Review.** Each test caught a planted bug, the two recovery tests through their shared check, with one exception: `TestRunAvoidsFailedNode` passes without any avoidance, and did so before.
A repetition can hide an intermittent bug on a starved machine: one that showed in half of the attempts failed 13 of 24 runs on idle CPUs, but 3 of 24 beside 30 busy loops.
The recovery tests had come to accept any error before `CLUSTERDOWN`, and now accept only `TRYAGAIN` and `UNCERTAIN`.

## Further tests

Whole packages were then run with repeated pauses of 0.3 to 1.5 s, and of 2 to 5.5 s. No failure showed a wrong answer.

| Tests | Cause | Fix |
|---|---|---|
| `TestLaterBatchOfAPipelineUsesANewKeyspace` | Its fake node replies after a refresh of the routes, up to 0.5 s into a timeout of 1.2 s | Attempts last a minute |
| `TestBulkWritesOfRepeatedKeyAllGetOutOfMemory`, `TestShareTakesOverSilentProcess`, `TestOnlyRoutedRunHidesARefusingNode`, `TestCutIsNotTakenForBlockedUDP`, `TestShortCutDelaysOnlyMessagesSentDuringIt`, `TestMemoryOfAnIdleConnectionIsBounded`, `TestBulkModeRunsRepeatedKeysInOrderDespiteRefusals`, `TestBackpressureDoesNotExpireTheWriteOfAHalfClosedConnection`, `TestWaitForUsersCountsTowardTheTimeoutOfReads`, `TestCommandsAwaitLateConfirmation`, `TestMergeShares` | A real timeout ended | `stalltest.Run` |
| `TestPipelineEqualsSequentialExecution` | The fixture of `resp` had the default timeout of 3.9 s | Its default is a minute |

A stall beyond the product's timeout of 4 s still fails a test that has a request in progress with the default timeouts, such as those of `client` on a real cluster.

## A bug that the last test revealed

Both ends of a peer connection have the same handshake timeout. If the acceptor's ended first, the dialler saw `EOF`, and tried again with full segments, so an MTU black hole delayed the connection by up to 12 s more.
Any handshake that fails after half of the timeout now selects small segments. `TestAcceptorsHandshakeTimeoutRevealsMTUBlackHole` never connected before.
