# A full record cache dropped the keys whose values grew

**Found by** the profile of the peak at 40 sites, in which reads that missed the cache were 4.7% of a non-voter's CPU time, with a cache of about two thirds of the data.

**Symptom.** With compressed values and more data than the cache holds, hot keys missed it again and again. In a model with a cache of a third of the data, 46% of the reads missed.

**Cause.** An overwrite reused its item only if it was no longer than the previous value, rounded up to 64 bytes. Otherwise a full cache left the key to its next miss.
Compressed card records have 480 to 760 bytes, so that happened after every few writes. The cache had been measured with values of one size.

**Fix.** An item stores its own size. A cached key whose value outgrows it gets a new item at once, with a spare eighth. In the model, 18% of the reads miss ([the measurements](../applied-write.md)).

**Test.** `TestKeyStaysInFullCacheWhileItsSizeChanges`.

**Cost.** Four bytes for each item.
