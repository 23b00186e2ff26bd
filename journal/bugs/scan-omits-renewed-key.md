# `SCAN` and `DBSIZE` omitted a key that had just been renewed

**Found by** an independent tester (a model) of the request histories.

**Symptom.** 8 of 40 replies omitted a key whose `PERSIST` had come 120 ms before its deadline.

**Cause.** A scan applied the last visible seal to the store, which could still lack the renewal before that seal. The race was old, but became likely once scans waited for seals.

**Fix.** A scan uses only stored seals.

**Tests.** The scenario `scan-uses-only-stored-seals`.

**Cost.** Such a scan also waits for the store. Not measured.
