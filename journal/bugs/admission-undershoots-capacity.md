# Admission fell far below the capacity after a sudden overload

**Found** as the known issue `admission-undershoots-capacity`.

**Symptom.** After a step from a fifth of the capacity to three times it, the successful writes fell to a quarter of the capacity for about 5 s.

**Cause.** The limit fell by a fifth in every round until the first backlog had drained. The episode's mean usage, from which the limit resumes, fell with it.
On real processes the [cost of refusals](excess-writes-starve-their-origin.md) also prolonged each congestion.

**Fix.** For the first 5 s of a congestion of CPUs or disks, the limit stays at 60% of the episode's mean usage or more. Late entries and transit queues are exempt, because reads wait for those.

**Test.** `TestRateStaysNearTheCapacityAfterASuddenOverload`. Its worst second admits 62% of the capacity instead of 38%.
On three voters of one CPU, which already refused early, the goodput rose from 51% to 62%, and that of the worst second from 29% to 40%, in one run each.

**Cost.** In the model the first backlog lasts a second longer. Without the bound of 5 s, a lasting congestion did not reach the lowest rate in time.
