# An idle cluster refused a part of one burst

**Found by** an independent tester (a model) of writes and the proxy.

**Symptom.** With unlimited links and round trips of 250 ms, 30% of 2,500 writes of 2 KiB at one edge node got `TRYAGAIN`.

**Cause.** The origin's [window for slow links](bug-slow-link-collapse.md) follows the delivery rate, which is zero at an idle node. It grew too slowly for the 1.5 s that a write may wait.

**Fix.** A slow start: when the window first fills, each delivery adds four times its size, for 1.5 s or until the delay has grown by 100 ms. Real processes now accept three of three such bursts, each in 2.5 s.

**Cost.** Up to 400 ms more queue on a slow link at the start of an overload. In 32 simulated overloads of one uplink of 1 MB/s, the runs with any `UNCERTAIN` were one without the slow start,
and one, none and two with limits of 60, 100 and 150 ms. If the leaders' distances differ by more than the limit, the slow start can end early.

**Test.** `TestIdleClusterAcceptsABurstFromADistantOrigin`.

**Not fixed.** Of 10,000 writes of 2 KiB at Sydney, 2,749 to 3,773 are refused, against 0 to 1,253 at 15a9483 (three bursts each, on a busy machine). Both accept 5,000, in 3.2 and 1.3 s.
The windows are the likely cause, and no fix was tried. `TestIdleClusterAcceptsABurstOf20Megabytes` is an expected failure.
