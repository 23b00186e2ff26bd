# A saturated leader delayed writes beyond one lease period

**Found by** the fault suite, and reproduced in the simulator.

**Symptom.** With one voter down and another short of CPU, writes took 3.5 s.

**Cause.** Lease messages pass the engine's queue, so the voter looked healthy while proposals waited there for 2 s. It lost no CPU time to pauses either.

**Fix.** A voter whose work has queued for 300 ms, while no other voter is congested, reports itself impaired and hands over its leaderships. With 500 ms, 4 of 10 seeds still took up to 2.07 s.

**Test.** `TestWritesResumeWithinALeasePeriodBesideACrashedAndAStarvedVoter`. The slowest write of 30 seeds takes 1.87 s.

**Cost.** A load that saturates only one voter moves its leaderships, and they return after three stable periods.
