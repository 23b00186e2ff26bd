# Frequent stalls hid the failure of a voter

**Found by** an independent tester (a model), in simulations of a voter's reboot on busy machines. In 42 of 100 with repeated pauses, that voter was not ready after 30 s.

**Symptom.** The ranges of a crashed leader held no election, and their writes failed, for as long as the other voters kept pausing. Release b1d367f has the same code.

**Cause.** A process sends no requests during a stall, so it expects no reply for a round trip afterwards (`gapEndsAt`). The silence timeout began again at that time, also for a peer that had long been silent.
A stall is a tick that is over 50 ms late, and raises the timeout to 500 ms. A node with one in every 600 ms therefore never counted a peer as failed.

**Wrong guesses.** A window of elections that a backlog closes, and a stuck batch of the start pacer. The voters' state showed that they still reached the crashed leader.

**Fix.** The gap ends at most one timeout and a round trip after the last reply, in the time that the process has run. That is what a single stall can add.

Slowest write in 12 s after a leader's crash, on world8 with 100 writes a second, in 12 seeds:

| Every node has | Before | After |
|---|---|---|
| Pauses of 120 ms, 300 ms apart | A sixth of the writes failed in every seed | 2.2 to 2.5 s; none failed |
| 40% steal | 2.6 to 4.0 s; 2 to 32 failed in six seeds | 2.3 to 3.1 s; none failed |
| 20% steal | 1.7 to 2.7 s | 1.7 to 2.5 s |
| 10% steal | 1.2 to 1.6 s | The same |

**Tests.** The scenario `pausing-voters-replace-crashed-leader`, with the mutation `each-stall-restarts-silence-timeout`.
