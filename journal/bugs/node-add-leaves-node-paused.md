# `node add` did not end the pause that it was advised for

**Found by.** An independent tester (a model) of storage.

**How it showed.** A node's data had outgrown its disk. `node add` at its site waited without end if it was a voter, and reads there failed. A non-voter stayed paused with every key until a restart.

**Cause.** The change waited for the paused voter to store its removal, and takes its ranges only in a later step. The Clear of a moved range was queued behind the write that waited for space.

**Fix.** A change treats a paused node with moving or recovering ranges like one that does not answer, unless it gains ranges. The paused node discards its moved ranges ahead of the queue, half of them at a time,
because a voter fetches a discarded range again to learn of its removal. The tester's script passed for a voter (3 of 3) and for a non-voter.

A second tester (a model) showed that the first fix missed a paused voter that had rebooted, whose ranges recover instead of moving.

**Tests.** `TestAddedNodeEndsPauseOfVoter` (tag `long`), `TestPausedNodeDelaysChangeOnlyIfRequiredOrInQuorum`.

**Cost.** The node stays paused for up to 10 s after the change, or several times that if it is far behind. A voter copies some ranges that it then drops.

**At another site** (one run each on real processes, with three voters). `node add` at a non-voter site ends. At another voter site it waits, because a swap of voters needs every voter (R7); reads and deletes continued, and `node abort` worked.
The command said that the paused voter did not answer, and advised starting it. It now names the pause: `TestChangeNamesPauseOfVoterThatItWaitsFor`.
