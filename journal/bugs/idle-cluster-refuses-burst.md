# An idle cluster refused a part of one burst

**Found by** an independent tester (a model) of writes and the proxy.

**Symptom.** With unlimited links and round trips of 250 ms, 30% of 2,500 writes of 2 KiB at one edge node got `TRYAGAIN`.

**Cause.** The origin's [window for slow links](slow-link-collapse.md) follows the delivery rate, which is zero at an idle node. It grew too slowly for the 1.5 s that a write may wait.

**Fix.** A slow start: when the window first fills, each delivery adds four times its size, for 1.5 s or until the delay has grown by 100 ms. Real processes now accept three of three such bursts, each in 2.5 s.

**Cost.** Up to 400 ms more queue on a slow link at the start of an overload. In 32 simulated overloads of one uplink of 1 MB/s, the runs with any `UNCERTAIN` were one without the slow start,
and one, none and two with limits of 60, 100 and 150 ms.

**Test.** `TestIdleClusterAcceptsABurstFromADistantOrigin`.

## A burst of 20 MB

**Symptom.** Of 10,000 writes of 2 KiB at Sydney, a third were still refused, against 0 to 1,253 at 15a9483.

**Cause.** One delayed delivery ended the slow start for good. On fast links that came from a distant leader, or from one that had not raised its rate yet.

**Fix.** A delayed delivery only adds nothing. Behind a full uplink all are delayed, so the window still stops growing.
On real processes, four such bursts had 16, 0, 0 and 0 refusals, against 2,333 to 4,612 before. Each took 3.2 to 3.3 s.

**Cost.** None measured. In 90 simulated overloads of uplinks of 1 to 12 MB/s, 8 had any `UNCERTAIN` (163 in all), against 10 (366) before. A lowest delay for each leader was no better.

**Test.** `TestIdleClusterAcceptsABurstOf20Megabytes`.
