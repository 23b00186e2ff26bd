# A write outlived its deadline after a machine pause

**Symptom.** A write at a node whose clocks stopped overwrote one that began after its timeout. Deadlines are in the node's elapsed time, so the pause prolonged them. The `paused-write-*`
scenarios showed it, and so did real processes (`TestClientDeadlineDoesNotOutlastMachinePause`).

**A misleading first try.** With the Go client and a stopped process, 16 of 16 late writes had no effect. Probably their first copy used a sample of the leader's clock from before the pause, and was refused.
The bug needs a lost first copy, or bytes that arrive after the resume. Both are likely in a real pause, in which the guest's kernel receives nothing.

| Part of the fix | Why |
|---|---|
| A write from before a resume gets no further deadline, and queued proposals expire | The length of the pause is unknown |
| The pause detector continues on the next stream to the same process | Voters close the stream of a silent node, so the longest pauses were never detected |
| A first sample of a peer's clock is used only after another peer has answered | It would convert the deadline as if there had been no pause |
| A proposal that waits for its records blocks its slot | Before the leader detects the pause, a later write could overtake it |
| A connection that sampled the clock with `CLIENT DEADLINE` before the resume is refused, and closed | A delayed deadline looks like a new one |

Letting the receiver of a forward subtract the sender's lag in wall time failed seed 48: after a clock step, it refused every write.
Advancing the elapsed clock by the pause would need no such rules, but its length is known only within a round trip, and other nodes would take the jump for a pause of their own. It was not built.

**Cost.** After any resume, writes in progress can get `TRYAGAIN` or `UNCERTAIN`, and so do those whose deadline is within 3.8 s of it.

**What remains** is `write-outlives-undetected-pause`. Waiting for silent peers too closed it, but failed `fenced-holder-is-no-witness`, and would stop forwarding for as long as they are silent.
