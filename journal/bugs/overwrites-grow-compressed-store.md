# Overwrites that compress worse filled exhausted disks

**Found by** an independent tester (a model) of disks, at `ef148fdb`.

**Symptom.** Two non-voters were `capacity_exhausted` with JSON records of 2,000 bytes. Overwrites with as many random bytes were all accepted, and paused both after a quarter of the keys.

**Cause.** The leader measured a write's growth before it compressed the values, against decompressed records.

**Fix.** A decompressed record remembers its stored size, and the leader compares stored sizes too. Two values of one kind differ by some bytes after compression, so the tolerance is 256 bytes plus a sixteenth of the plain size.
Urgent writes are exempt, so that a freeze of a card record never depends on the dictionary.

A tester (a model) showed that the first version also refused values that the leader had not tried to compress: at every new leader, and in transactions of over 128 KiB. Such entries are now judged by their plain size, as before, so they can still grow the store.

**Test.** `TestOverwriteThatCompressesWorseCountsAsGrowth` was an expected failure. It also checks that similar values, small edits and `EXPIRE` are accepted.

**Cost.** While nodes are exhausted, a rewrite of an unchanged value gets `OOM` if the range's newer dictionary suits it much worse. Nothing changes while they are not.
