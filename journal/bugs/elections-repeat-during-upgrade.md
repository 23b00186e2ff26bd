# A partial partition repeated elections during a rolling upgrade

**Found by** an independent tester (a model) of the [fix for stops in a partial partition](stop-in-partial-partition.md), which caused it.

**Symptom.** Five voters, of which s0 ran `ef148fdb`, and the links s0-s1, s0-s3 and s2-s4 cut for 40 s: 152 and 228 elections, against 62 with all upgraded. No request failed.

**Cause.** That fix replaced the [memory of a rejected leader](partial-partition-repeats-elections.md) with a record that `ef148fdb` does not send. The old voter then seemed to reach all others, and got its ranges back after each election.

**Fix.** Below cluster version 10, a voter without that record is judged by the memory again. The lists of the other voters could name it too, but not if those are old as well.

**Test.** `TestElectionsEndInPartialPartitionDuringUpgrade` removes the record from the messages of one voter, or of four. It failed before, and passes 200 seeds of each.
The tester's script counted 214 and 180 elections before, and 75, 30, 60 and 28 after. The slowest write took 1.86 and 1.75 s before, and 1.36 to 1.45 s after; but 2.03 s in the first run, which had two CPUs for all five nodes.

**Cost.** Two more fields for each range, until version 9 is no longer supported.
