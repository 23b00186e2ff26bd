# A node was excluded as distant after an outage

**Symptom.** In one seed of `TestLeasesThroughConsecutiveFaults`, a voter lacked its lease for 1.9 s, beginning 1.5 s after a partition had ended. The faults of that episode were suspected, but had not begun yet.

**Cause.** The partition let the stalled replies through once, and then stalled again for 0.9 s. The last of those replies was seconds late, and counted as the current round trip throughout the silence.
That sufficed for a report of `round_trip`. The voters acted on it once the other sites had recovered, and it takes 2 s to withdraw.

**Fix.** A round trip shows distance only while replies keep arriving.

**Test.** The scenario `interrupted-outage-is-no-long-round-trip`. The seed had stopped failing after an unrelated change.
