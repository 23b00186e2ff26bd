# A paused receiver of a snapshot filled the voters' disks

**Found by.** An independent tester (a model) of faults under load.

**How it showed.** A non-voter's disk filled while it copied. Under overwrites, the voters kept 211 to 545 MiB of collected segments open, and then refused new keys or paused.

**Cause.** A voter closes a stream that confirms nothing for five lease periods. The receiver confirmed each empty probe at once, so the cursor stayed open for as long as the pause.

**Fix.** A node whose store has taken none of its queued chunks for two lease periods confirms, begins and requests no snapshot. Without the last two, each new stream would queue another window in its memory.
A voter that is near a pause also ends a transfer during which its available space has fallen by a quarter.

**Test.** `TestBlockedReceiverKeepsNoCursorOpen` and `TestSnapshotEndsBeforeItPausesItsSource`.

**Cost.** A snapshot starts again if its receiver's store stalls for over five lease periods. One that is too slow for its source's free space repeats until the write rate falls.
