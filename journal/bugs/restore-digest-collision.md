# A restore took different keys as equal

**Found by** an independent tester (a model) of backups.

**Symptom.** A 16-byte value and its deadline, changed in matching bits, counted as unchanged in 7 to 9 of 10 restores.

**Cause.** The deadline was added to XXH3's seed, which for short inputs is only XORed into the data.

**Fix.** The deadline is added to the hash.

**Tests.** `TestRestoreDistinguishesChangeOfValueAndDeadline`.

**Cost.** None.
