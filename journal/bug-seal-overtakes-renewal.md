# A seal overtook a renewal that waited for admission

**Found by** an independent tester (a model) of the tools.

**Symptom.** Behind a burst of writes, 8 of 8 renewals that reached the leader over 1.1 s before the deadline found their locks expired.

**Cause.** Seals bypass the window and the admission queue.

**Fix.** A seal waits for the conditional writes that arrived over a second before its deadline. If the deadline itself passes meanwhile, the write gets `TRYAGAIN`.

**Tests.** The scenarios `seal-waits-for-earlier-renewal` and `renewal-queued-past-deadline-is-refused`.

**Cost.** At an overloaded leader a seal can be late, and reads of the expiring keys then wait. Not measured.
