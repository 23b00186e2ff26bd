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

**Limit.** The leader cannot see the window of another node. In 1,000 simulated bursts at the leader's own node, every renewal found its key. With the burst and the renewal at another node,
5 of 300 did not, although they were up to 1.58 s early and the leader was about 160 ms away. Real processes show it too. With the burst at the leader and only the renewal at another node, all 400 found their key.
The [guarantees](../../docs/guarantees.md#renewals) name this case. Letting a renewal pass the window was not built.
