# A slow disk at one voter kept a rebooted voter from recovering

**Found** in the simulator, while tracing a blockage that an independent tester (a model) had seen once on saturated CPUs.

**Symptom.** One voter of five was down, a second rebooted, and a third needed 0.6 s or more for each sync. The rebooted voter stayed blocked, so every write depended on the slow disk.

**Causes.**

1. An answer counts for one candidacy (1 s), and its sender must first store the querier's generation. That takes up to two syncs. Each round proposed a new generation, so every answer was late.
2. With syncs of over a candidacy, the three running voters elect no leader either. The rebooted voter waited for one, because it raised no term for a log quorum beside a running majority.

**Fix.** After a late answer, the voter keeps its generation for up to eight rounds, and a voter that has stored it answers at once. A late answer still counts in no round.
It only shows that its sender did not know the generation from another disk; without that first answer, the proposal is rejected as before. After three rounds with a running majority and no leader, the voter seeks a log quorum.

**Tests.** `TestRebootedVoterRecoversBesideSlowSyncs` now covers syncs of 0.6, 1 and 2 s. The last also failed with only the first cause fixed.
The mutations `r6-answer-before-sync` and `r6-repeated-generation-without-first-answer` remove the two guards.

On real processes, with 16 ranges and syncs that `strace` delayed, one run each:

| Sync | Before | After |
|---|---|---|
| 0.9 s | Not ready after 30 s. The slowest write then took 2.19 s | Ready after 12 s. 0.69 s |
| 2 s | Not ready after 30 s. 63 of 80 writes failed | Ready after 25 s. None failed |

**Cost.** A disk snapshot from the rounds of the adopted generation cannot be recognized as superseded. Beside a slow voter those now last up to 8 s instead of 1 s; such a log is still unproven.
No format changes. A slow voter of wire version 9 still syncs before each answer, and by calculation syncs of over about 3 s still block the recovery.

**Rejected, without being built.** Longer rounds would need a longer wait after every start with a lost disk (R11). One generation for all rounds would hide the restore of any backup that was made during an outage.
