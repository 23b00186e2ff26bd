# A neighbor returned a read to the voter that had forwarded it

**Found by** an independent test of `ef148fdb`.

**Symptom.** A voter restarted while its site was cut off from one of the other two voter sites. In 5 of 8 runs, 3 of 12 reads of idle keys timed out at that voter, although its neighbor answered them. In a longer run that lasted as long as the cut.

**Cause.** The voter had no lease for a range whose leader it could not reach, and forwarded the read to its neighbor. Without a lease, that node chose the nearest voter, which was the sender.
A read may not be forwarded a third time, so it waited there until its deadline.

**Fix.** A node forwards a read to its sender only if no other voter is usable. All 11 runs then passed.

**Test.** `TestForwardedReadReturnsToItsSenderLast`.

**Cost.** Such a read takes a round trip to another site, also if the sender would have got its lease sooner.
