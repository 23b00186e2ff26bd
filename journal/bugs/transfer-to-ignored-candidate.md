# A leader transferred its range to a voter whose candidacy was ignored

**Found by** `TestFaultDuringElection`, seed 92, after an unrelated change had moved its events by a millisecond.

**Symptom.** One voter paused for 445 ms, and the disk of its successor stalled. A write at an untouched site took 2.4 s (B5).

**Cause.** The successor transferred the range to the first voter. The others ignored its vote requests, as they do for any voter that has returned during an election. The range waited 0.8 s for another candidate.

**Fix.** The leader applies that rule to the target of a transfer, and so chooses another voter. In 600 episodes of that test the slowest write then took 1,951 ms.

**Test.** `TestLeaderTransfersToNoVoterWhoseCandidacyIsIgnored`.

**Cost.** The range may go to a less preferred voter first. The median of the slowest writes was 1,281 ms before and after.
