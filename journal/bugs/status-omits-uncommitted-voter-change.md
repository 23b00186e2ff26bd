# The status omitted an uncommitted change of the voters

**Found by** seed 23450 of `TestSeeds`, which also fails at `ef148fdb`.

**Symptom.** A voter role returned from a standby just after the leader had appended the standby's addition. No node reported a moving range, so the simulator stopped its supervisors and one voter.
The addition then committed. A leader removes a working voter only while all others work, so the ranges served with four voters, and kept moving.

**Cause.** `moving_ranges` compared only the committed voter set with the configuration.

**Fix.** A leader also counts a range whose log ends with another voter set.

**Test.** The scenario `voter-fails-once-an-aborted-move-is-reported-complete`.

**Cost.** None. A move that a further failure interrupts still waits for that voter, or for the next automatic move.
