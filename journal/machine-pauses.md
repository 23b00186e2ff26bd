# Clocks outside a paused guest

**Problem.** Under QEMU, four of six pauses gave [a stale read](bugs/machine-pause-stale-read.md), because the guest's clocks stopped with it. The node alone cannot detect that in time.

| Option | Result |
|---|---|
| No local reads in a guest without a pause signal | Safe, but most cloud machines would lose the product's purpose. Not built |
| The host's clock, through `/dev/ptp_kvm` | Built. Each reading of the clock checks it, because a poll in the background leaves the gap. The test machine had no such device, so its cost and its behavior under QEMU are not measured |
| Any PTP device | Rejected from their documentation: those of network cards are slow or rate-limited, and Hyper-V's extrapolates from the guest's clock |
| The client's lower bound of the node's clock | Built, as `CLIENT CLOCK` |
| An upper bound instead | It would need no lease margin, but a healthy node would be behind it half of the time, and a sample from before a pause grows by 2 ms a second. Not built |

**A wrong guess: one bound every 20 ms.** The plan was to send a bound at most that often, and to end leases 20 ms earlier. That protects leases, but a scheduled write becomes visible by the wall clock.
A pause that begins 10 ms before `visible_at` passes a bound that is 20 ms old, and the read returns the old value. The same margin on `latest` would add 20 ms to each read that meets a write.
So a client sends a bound with each batch of reads. What it can miss is then the transit time of its fastest sample, and drift. The lease margin still allows for the 20 ms.

| Part | Scenario that fails without it |
|---|---|
| A read behind its bound does not use the lease | `clock-bound-outlasts-lease` |
| The bound has no tolerance of 20 ms | `clock-bound-reveals-pause-below-round-trip` |
| Leases end about 30 ms early | None, only `TestLeaseExpiry`. In three seeds without the margin, the write was acknowledged 2 to 50 ms after the end of a lease that a pause had extended by 25 ms |

A first version also made a confirmed read ignore `latest`. No scenario noticed its removal: a confirmation takes a round trip, so the clock has reached the bound after a shorter pause, and the echoes
reveal a longer one. It was deleted. The margin in turn hid the mutation `r3-no-drift-margin`, so most simulated runs omit the margin.

With real processes and an emulated clock that stops, the Go client read the old value in 3 of 3 runs if the node ignored bounds, and otherwise in 0 of 3.

**A false bound** must harm only its connection, so it causes no resume, and its reads have their own queue and never become entries for that reason.

**Ending the slow reads.** A client keeps its bound until the node reports a resume. The node detects no pause that is shorter than its round trips, and the bound would then take
500 s for each second of the pause to decay. So a connection also gets a resume reported once its lag has not grown for 10 s, or for the longest lease if that is more. By then every lease and estimate is from after the pause.

**What remains, with its proof.** A client without a sample from before the pause sends the same bytes whether or not the node was paused, so the two executions of the bug record stay equal. That includes stock clients.

**Forwarded reads** at first carried no bound, and were stale in all four `forwarded-read-*` scenarios of that kind.

| Option | Result |
|---|---|
| The forwarding node keeps a bound of its peer's elapsed clock, as a client does | Not built. It samples a neighbor only while it forwards to it, and avoids one that it has seen go silent, so it has no sample in exactly the dangerous case. Between sites, the error is the one-way delay, far above the lease margin |
| The read carries the sender's wall time | Chosen. It needs no state, and its error is that of the two clocks. A forward has about 13 more bytes |

Each part has a mutation `r4-forwarded-read-*`: the bound itself, the sender's own lag (two guests of one host), and a lease that outlasts both intervals. The last matters only if both nodes have a wrong source or none.
Their intervals are then a round trip wide, so far from the voters their forwarded reads take a round trip.

**Costs.** Grants did not grow, so writes wait no longer for a failed holder, but a lease tolerates about 170 ms of extra delay instead of 200.
A bound costs the node 1.3 to 1.4 µs of CPU, and a `GET` 0.8 µs (three runs of two million pipelined commands each, on a busy machine).
