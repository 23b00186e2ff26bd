# A seal overtook a renewal that the leader was sending to itself

**Symptom.** With voters 300 ms apart, clients of a range's leader sent a burst of writes, and then renewed a lock 1.1 to 1.3 s before its deadline. The renewal found the key expired,
in 10 of 10 runs on real processes at f493cfbf. At ae170322 it had passed.

**Cause.** Seals [wait for earlier renewals](seal-overtakes-renewal.md), which `limitExpiryTime` looked for in the leader's queues and in its node's window. A write that leaves the window goes to the node's own outbox,
and reaches the leader's queue only at the next flush. The tick that emptied the window went on to propose the overdue seal, while the renewal was in neither structure.
The gap was old. It began to show when a write of the leader's own client had to wait for an echo (rule R5), which kept the window full until the seal was due.

**Wrong guess.** That the renewal was overlooked during its own wait for the echo. A trace showed the seal before the leader had received the renewal, in the same millisecond.

**Fix.** `limitExpiryTimeByOwnWrites` covers every state of an own write before its acceptance: in the window, held, forwarded, and sent but not accepted. The last is decided by the deduplicator's sequence,
so it also covers a copy that was omitted, or dropped for lack of memory.

**Tests.** The scenarios `seal-waits-for-renewal-in-own-outbox` and `seal-waits-for-renewal-in-own-window`, each with a mutation. Held and forwarded writes have none: in 84 simulated stalls
that made the leader hold a renewal or suspect its peers, it never kept the range long enough for this rule to change a reply.

In 1,000 simulated bursts at the leader's own node, every renewal found its key. So did all 400 with the burst at the leader and only the renewal at another node.

## The same at another node

**Symptom.** With the burst and the renewal at a node about 150 ms from the leader, a renewal up to 1.63 s early found its key expired, in 24 of 300 simulations with random bursts, delays and margins. Real processes showed it too.
Calling such a burst an overload in the guarantees was tried first, and reverted: the queue is the store's own.

**Cause.** The renewal waited in its origin's window, which the leader cannot see. Slots take turns there, but the first turn comes only when a write of the burst has finished.

**Options.** Only the last was built.

- Let every conditional write pass the window. Counters are conditional writes, so the window would no longer bound the main workload.
- Report the oldest waiting renewal to the leader, so that it delays seals. That needs a new message, and the report would not stop a later write or a read from deleting the key.
- Refuse each conditional write that has waited. That fails counters in every burst, and the lock is still lost.
- Load the record of a queued conditional write, as the leader does for its admission queue. If the deadline is protected, and so near that a seal could precede the end of the longest wait, `startQueuedRenewal` starts the write
  after its predecessors. A reserve of its own bounds these writes, and beyond it the renewal gets `TRYAGAIN` at once. The renewal then found its key in those 300 simulations, in 700 more, and in 10 of 10 rounds on real processes.

**Cost.** One local read for each conditional write of one key that waits in a window, outside bulk mode. Its effect on throughput in an overload is not measured.
Counters whose keys expire in 1 to 3 s count as renewals, so a burst of them beyond the reserve is refused instead of queued.
In a simulation, one node sent `INCR` for 1.3 s to ten keys with 1.1 to 2.4 s left, beside one burst of 400 writes of 2 KB. Before the change no write failed.
After it, with a round trip of 250 ms, none of 1,700 writes was refused at 1,000 `INCR` a second, 812 of 4,300 at 3,000, and 3,412 of 10,800 at 8,000; with 80 ms, none, none and 710. Without the burst none was refused.

**Limit.** The origin decides once, on the record that is visible when the write is queued. It misses a deadline that a write still in progress sets, which matters only for a TTL below about 3 s.
The renewal also waits for that load. With the origin's reads stalled for 500 ms, a renewal up to 1.5 s early still found its key expired, as before the change.

**Tests.** The scenarios `renewal-passes-window-of-other-node`, `renewal-passes-window-after-its-predecessor` and `renewal-beyond-reserved-rate-is-refused`, each with a mutation.
The scenarios at the leader now stall its record loads, since the renewal would otherwise pass the window and mask `r10-seal-ignores-own-window`.
