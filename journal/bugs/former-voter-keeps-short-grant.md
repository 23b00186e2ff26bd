# A former sole voter never got a stable lease

**Found by** seed 2,045,829 of `TestSeeds`, one of 50,000, on the engine of `22c62842`.

**Symptom.** The disks were restored, the only voter role was moved, and a forced recovery resumed from the former voter. That node kept its role, and stayed unready.

**Cause.** As the only voter, it had chosen a grant duration of 125 ms, at a lease period of 1 s. With two voters, `ChooseGrantDuration` gave the full slack only to the nearer, which was the node itself.
The farther one, at 76 ms, then needed 151 ms, which was too close to 125 ms for a change. So the lease lapsed regularly. But the node gives up its role only after two periods with a lease, and until then counts itself among the voters.

**Fix.** The farther of two voters gets the full slack, since a lease needs both.

**Tests.** With only that change, the seed passes on the engine that showed it. `TestFormerVoterBecomesReadyAfterRecoveryDuringItsMove` now scripts the case, because the seed had shifted. It failed before.

**Cost.** While a node has two voters, its grants are up to 100 ms longer at the default period, and so is the delay of writes if it fails.
