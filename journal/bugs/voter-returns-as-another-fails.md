# Writes resume late if a voter returns as another is cut off

**Found by** an independent tester (a model) of the [pacing of dials](dials-prolong-congestion.md).

**Symptom.** Of three voters at 200 ms, one was cut off for 35 s, and returned at the moment at which another was cut off. Writes at the third resumed after 1.7 to 2.2 s, against a bound of 2 s (real packet loss, no TLS).

**Cause.** It was attributed to the connections, which must be opened again. But the simulator has none, and shows 2.1 to 2.5 s in each of 12 seeds if the returning voter is 261 ms away. At 103 ms, three seeds took 1.7 to 1.8 s.
So the delay grows with the round trip to the returning voter. Its steps are not traced.

**Not fixed,** and no fix was tried.

**Test.** `TestWritesResumeIfVoterReturnsAsAnotherIsCutOff` is expected to fail.
