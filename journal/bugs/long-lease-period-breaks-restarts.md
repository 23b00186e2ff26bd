# A long `lease_period` made rolling restarts fail requests

**Found by** three independent testers (models).

**Symptom.** Once the period had been 1 minute, rolling restarts failed requests at the other nodes. Raising a short period interrupted the leases.

**Cause.** A voter was ready while its first promises still delayed writes. The stop waited at most 5 s for a grant of 6.3 s. A failed transfer paused proposals for a tenth of the period. The grant duration followed a raise only after two new periods.

**Fix.** Readiness waits for the horizon, the stop for the grant, and a transfer pauses for at most 0.5 s plus a round trip. A grant that is shorter than the slack is raised at once.

**Tests.** The scenarios `rolling-restart-after-long-period` and `raised-period-keeps-leases`. The stop and the transfer were checked only on real processes: 0 of 2,619 writes failed at 60 s (one run).

**Cost.** A voter is ready an eighth of the longest period after its start: 0.25 s by default, and at most 7.5 s.
