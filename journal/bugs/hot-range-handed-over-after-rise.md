# A hot range was handed over after its rise

**Found by** `TestHotSlotFailsNoOtherWrite`, which failed on some commits and passed on their neighbors. One of eight seeds showed it.

**Symptom.** Beside a flood of one hash tag, 118 to 1,752 other writes failed, and the slowest took 3 to 5 s.

**Cause.** The leader of a hot range kept it only during the lead's margin, which ends at most 6 s after the rise. Its limit keeps probing the capacity, and a later probe left a queue of over 300 ms.
It then counted as the only saturated voter, and the range saturated each next leader.

**Fix.** It also keeps its ranges while it has a rate limit, most of the writes, and over twice the share that its ranges explain. Eight of eight seeds pass.
