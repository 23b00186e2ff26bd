# An uncertain write took effect after a later write of its connection and slot

**Found by** an independent test of [the fixes to the order of writes](pipelined-writes-reordered.md), which compared the order of pipelined writes with the change stream under random faults.

**Symptom.** A node forwarded writes to its site's holder, which was paused for 0.8 s. They got `UNCERTAIN`, and then took effect. 34 later writes of the same connections and slots, to other keys, had succeeded before them.

**Cause.** The node gave up the holder and sent the later writes to a voter. An uncertain write closed other paths only to its own keys.

**Fix.** It also closes them to the pipelined writes of its connection and slot. The forwards of one node count as one connection.

**Test.** The scenario `uncertain-forward-precedes-later-write-of-slot`, with a mutation.

**Cost.** Those writes get `TRYAGAIN` until the deadline of the uncertain one, which is about half a lease period after its target has failed. Other connections' writes of other keys are not affected.
