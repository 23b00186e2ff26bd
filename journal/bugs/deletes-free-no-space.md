# Deletes of large values freed no space for a minute

**Found by.** An independent tester (a model) of storage.

**How it showed.** After 90% of 1,200 values of 250 KB were deleted on full disks, `SET` still got `OOM` for 53 s.

**Cause.** The collector's credit counted the bytes of the tombstones, and not those that they freed, so it waited for its tick.

**Fix.** The credit includes the decrease of the live bytes. The tester's script then succeeded at once (one run).

**Test.** `TestDeletesOfLargeValuesFreeSpaceWithoutFurtherWrites`.

**Cost.** Collection after a mass delete makes fewer pauses; not measured.
