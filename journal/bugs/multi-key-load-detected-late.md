# Parallel loads of multi-key `DEL`s failed without a fault

**Found by** an independent tester (a model) of [the fix that caused it](single-command-counts-as-bulk.md).

**Symptom.** Eight connections of `valkey-cli --pipe` each sent 70 `DEL`s of 500 keys. Of the 560, 106 failed at a node and 327 through the proxy. None failed at 15a9483.

**Cause.** Backpressure and the longer timeout begin after 64 commands or 256 KiB. By then each connection had submitted 16,384 parts, with 4 s each.
Undoing that fix would bring back a lost write.

**Partial fix.** For a write of over 64 slots, the socket's unread input counts toward the 256 KiB, and its receive buffer grows to hold that much (Linux only).
None of the 560 then failed, on four CPUs or on two, nor any of 16 loads of 100 `DEL`s of 300 keys (615 and 1,248 before). Each figure is from one run.

**Tests.** `TestLoadOfSplitWritesIsDetectedBeforeItHasBeenRead` and `TestUnreadInputCountsTowardTheSizeOfABulkLoad`. Only the tester's script covers the proxy's part.

**Cost.** Unread reads count too, so a client that sends 256 KiB of any commands behind such a write needs the timeout of 25 s. Each such write costs up to four system calls.

**Still open:** `multi-key-load-detected-late`, in the first test. The commands before the detection, and all of a smaller load, have 4 s and no backpressure.
At 50 Mbit/s, four loads of 70 `DEL`s still had 24 errors at a node and 156 through the proxy. On unlimited links, the tester's 16 loads of 70 `DEL`s of 200 keys had 767 and 959 errors of 1,120. That remains a regression.

**The detection was removed** with [one deadline for each write](../write-deadline.md).
