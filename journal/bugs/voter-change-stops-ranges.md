# One fault during a voter change stopped ranges

**Found by** independent testers (models) of recovery and of the operator's commands.

**Symptom.** A crash while the new voter recovered stopped its ranges. A pause of the departing voter, with another down, removed it. One lost disk needed `--accept-data-loss`. `node add` left a site with two of six votes. `node replace` was accepted without a majority, and `node abort` waited for a dead site.

**Cause.** A voter was added before it had a log, and removed whenever one acknowledgement was late. The commands counted a node as a voter because its admin port answered.

**Fix.** A configured voter runs R6 before its addition. A swap begins only while every voter works. A voter is removed early only after two lease periods, and only if the working ones are a majority of the rest. `node replace` counts each range's running Raft voters, and `node abort` checks the nodes that it needs.

**Tests.** `TestFaultAtEachStepOfVoterMove`, the `voterChangeScenarios`, `TestReplacementNeedsAMajorityOfRunningVoters` and `TestAbortThatNeedsASilentNodeIsRefused`. Random seeds no longer call the operator after a lost disk during a change.

**Cost.** Moving the votes of a dead node takes two lease periods longer. If another voter fails in the middle of a swap within one site, the range now completes it. A new voter of an earlier release is still added without a log.

**Fixed later.** [The loss of a whole site](site-fails-with-two-votes.md) in the middle of a swap within it.

## An abort waited for a failed node

**Symptom.** An abort waited for a node that failed while it got its ranges back, and other changes were refused. Its fix revealed a second case: after the new voter failed during the switch, an abort never ended.

**Cause.** Only a replacement could interrupt an abort. And an abort first waited for the step in progress, which needed the failed voter.

**Fix.** A change that takes ranges or votes from each failed node supersedes the abort. Both replace a switch in progress at once. A second `node abort` does not turn back, since repeating a command follows it.

**Tests.** `TestNodeThatFailsDuringAnAbortCanBeRemoved`, `TestAbortWhoseNodesAnswerIsNotSuperseded`, `TestAbortNeedsNoNewVoterThatFailedDuringTheSwitch`.

## Two more defects of the abort

**Found by** independent testers (models) of recovery and of membership changes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An abort during the switch stopped ranges while one other voter was down | The fix above. The new voter deleted its log at once, although a failed leader had appended its addition | It keeps its role until it has had a lease for two periods | `TestAbortAtEachStepOfVoterMove` |
| The same, if the new voter restarted in a partition | While it recovered, the two periods were a plain timeout | They count only while it reaches a leader | `TestAbortedVoterRestartsInAPartition` |
| An abort during the copy first waited for the whole copy | Each step waited for the previous one | The abort drops the new copies at once | `TestAbortDoesNotWaitForTheCopy` |

**Cost.** An abort during the switch takes up to two lease periods longer. A lease or a reachable leader for that long is evidence that the addition is settled, not a proof. Safety does not depend on it.
An election that the simulator delayed by four periods, at each step of the move, caused no outage: the new voter had no lease meanwhile.
