# State of the known issues

[docs/known-issues.md](../docs/known-issues.md) describes each issue. A state concerns what is still open, as its journal file records it.

| State | Meaning |
|---|---|
| Attempt failed | A fix was built and run, and was not kept |
| No fix possible | An argument, not a formal proof, shows executions that no process can tell apart, or that no new code runs |
| Argued only | Designs were rejected without being built |
| No attempt | Nothing was built for what remains |

## Outages

| Issue and journal file | Expected failure | State | Note |
|---|---|---|---|
| [`partition-beside-starved-voters`](bugs/starved-voter-keeps-leading.md#a-partition-beside-starved-voters) | `TestPartitionBesideStarvedVoters` | Attempt failed |  |
| [`starved-majority-delays-other-sites`](bugs/starved-majority-delays-other-sites.md) | `TestStarvedMajorityOfVotersDelaysNoOtherSite` | Attempt failed |  |
| [`voter-returns-as-another-fails`](bugs/voter-returns-as-another-fails.md) | `TestWritesResumeIfVoterReturnsAsAnotherIsCutOff` | No attempt |  |
| [`write-overload-of-slow-links`](bugs/slow-link-collapse.md) | `TestNewLeaderSendsALargeEntryOnce`, `TestOneSlowLinkSlowsOnlyBulkWrites`, `TestWritesBeyondASlowUplinkAreRefused` | Attempt failed | Partly fixed. Counting the feed's lag halved the uncertain writes |
| [`forwarded-reads-keep-node-excluded`](bugs/forwarded-reads-keep-node-excluded.md) | `TestExcludedNodeCatchesUpOnLinkWithLittleSpareBandwidth` | Attempt failed | Partly fixed. An equal split failed more reads on a link that is too slow |
| [`logged-reads-exceed-memory-limit`](bugs/logged-reads-exceed-memory-limit.md) | `TestOriginCountsTheRepliesOfLoggedReads` | No attempt | The test shows only the traced part of the cause |
| [`node-knows-no-current-peer`](bugs/absent-node-never-rejoins.md) | `TestNodeRejoinsAfterEveryPeerWasReplaced` | Attempt failed |  |
| [`abandoned-epoch-at-old-release`](bugs/lossless-recovery-not-repeatable.md) | `TestAbandonedEpochWithoutAncestryStopsNoRange` | No fix possible |  |
| [`restored-short-lease-period`](bugs/outages-that-need-an-operator.md) | `TestOutagesEndWithoutAnOperator` | No fix possible | Fixed for copies of files |
| [`cuts-need-majority-of-clocks`](bugs/outages-that-need-an-operator.md) | `TestOutagesEndWithoutAnOperator` | No fix possible |  |
| [`snapshot-meets-overwritten-damage`](bugs/overwritten-damage-stops-node.md) | `TestCursorMeetsOverwrittenDamagedRecord` | Attempt failed; no fix possible | A search of another store found the old value only until garbage collection |

## Other

| Issue and journal file | Expected failure | State | Note |
|---|---|---|---|
| [`overload-delays-urgent-writes`](admission-queue.md#the-latency-of-urgent-writes) | `TestOverloadDelaysNoUrgentWrite`, `TestHotSlotFailsNoUrgentWriteAtALaggingHolder` | Attempt failed |  |
| [`refusals-lower-goodput`](request-matrix.md#what-stands-in-the-way) | `TestOverloadKeepsGoodput` | Argued only | Early refusals raised one cell from 38 to 93% |
| [`read-overload-delays-other-keys`](bugs/read-overload-collapses-go-client.md) | `TestReadOfOtherSlotPassesBacklogOfHotSlot` | No attempt | The collapse of the goodput is fixed, unless the callers saturate the CPUs |
| [`write-backlog-outlasts-stall`](bugs/write-backlog-outlasts-stall.md) | `TestSlowSuccessAddsNoAttemptToBacklogOfNode` | Argued only | The test shows only why new writes wait |
| [`full-index-refuses-overwrites`](bugs/full-index-refuses-overwrites.md) | `TestFullIndexRefusesNoOverwrite` | Attempt failed |  |
| [`first-large-scripts-get-uncertain`](bugs/expanding-scripts-overload-voters.md#what-remains) | `TestFirstCallsOfALargeScriptGetNoUncertainReply`, `TestOriginLimitsScriptsThatWriteLargeValues` | Attempt failed | It limited such writes on every network |
| [`timeout-waits-for-silent-node`](bugs/changes-timeout-ends-late.md) | `TestReadFromSilentNodeEndsAtTimeout` | Attempt failed | Fixed for the start and for `export` |
| [`proxy-discards-large-replies`](bugs/proxy-discards-large-replies.md) | `TestLargeReadsBetweenWritesOfTheirSlotSucceed` | Attempt failed | Partly fixed |
| [`proxy-large-reads-exceed-answer-timeout`](bugs/concurrent-large-reads-time-out.md) | `TestReadsBehindASlowTransferOfLargeRepliesWaitForIt` | Argued only | Replies keep their order, so the alternative is the refusal that this wait replaced |
| [`copy-of-running-voter-fails`](bugs/copy-of-running-voter-fails.md) | `TestCopySucceedsDuringStampRenewal` | Attempt failed | Three forms, in a prototype outside the product |
| `expiring-write-delays-freeze-reads` | `TestWriteOfAnExpiringKeyDoesNotDelayReadsOfAFreeze` | Attempt failed | Sealing an unsampled second only a lead ahead gave 0.505 s, which still misses 0.45 s, and needs a seal in each half lead |
| [`slow-message-delays-lease-packets`](message-cost.md) | `TestPrioritySocketReceivesDuringSlowHandlerOfSmallBatch` | No attempt | The price of one reader for all sockets |
