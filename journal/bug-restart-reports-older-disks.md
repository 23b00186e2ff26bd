# A voter's restart reported older disks

**Found by** an independent tester (a model) of the core.

**Symptom.** Under writes of 18 to 36 KB on WAN links, about half of the graceful restarts of a voter briefly logged that the voters' disks were older than a node's copy. No request failed.

**Cause.** By reading, a round of R6 ends without one voter's answer, while a holder has entries that the answering voters lack. The message named only the other explanation.

**Fix.** The message names both. The blockage itself stays: reporting only the missing voter would let `recover --if-lossless` ignore a holder that was ahead and has since become silent.

**Test.** `TestHolderAheadOfAnsweringVotersAllowsForSilentVoter`.

**Cost.** None. Such a restart still logs the warning.
