# The simulator's copy check missed the successor of a sole voter

**Found by** seed 9,024,713 at `c0ebcfaa`.

**Symptom.** `too-few-copies`: the sole voter of a range had cleared its log, while its stalled store still showed it as the voter.

**Cause.** The check was wrong. It allows that if the successor has both the entry and the removal on its disk, but looked for a successor only in a configuration with one voter. A second change had already added another.

**Fix.** Any configured voter may be that successor. It must still have both, and in this seed it does. After an independent review (by a model), the removal must also name it as the only voter.
