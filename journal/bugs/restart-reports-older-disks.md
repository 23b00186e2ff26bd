# A voter's restart reported older disks

**Found by** an independent tester (a model) of the core.

**Symptom.** Under writes of 18 to 36 KB on WAN links, about half of the graceful restarts of a voter briefly logged that the voters' disks were older than a node's copy. No request failed.

**Cause.** By reading, a round of R6 ends without one voter's answer, while a holder has entries that the answering voters lack. The message named only the other explanation.

**Fix.** The message names both. The blockage itself stays: reporting only the missing voter would let `recover --if-lossless` ignore a holder that was ahead and has since become silent.
That left a warning at 5 of 8 restarts, each at the end of the first round. A voter now warns only if a round fails two `lease_period`s after its first failed one, and 0 of 25 restarts warned (three and five voters, with delayed packets).

**Tests.** `TestHolderAheadOfAnsweringVotersAllowsForSilentVoter`, `TestRestartWithLateAnswerLogsNoBlockage`, `TestPersistentBlockageIsLogged`.

**Cost.** A real blockage of R6 is logged about 4 s later by default, and again each minute while it lasts. `leasekv status` and `CLUSTERDOWN` give the cause at once, so `status` can still show it briefly during a restart.
