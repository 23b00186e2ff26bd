# A small step of the clock cost a node its bound

**Found by** [the run at 40 sites](../faults-at-all-sites.md#nodes-without-a-clock-bound): `sydney-1` logged a step of 615 µs against a bound of 612, and had no bound for 75 s. Meanwhile 23% of its reads waited.

**Cause.** Two mistakes, both reproduced with a fake chronyd:

- A step within the bound was never forgotten, although the daemon had long measured it. It widened every interval, and counted as a new step once the bound had fallen below it.
  That would explain two figures that differ by 3 µs. The run's logs are gone, so it is not proved.
- A step beyond the bound dropped the bound altogether until three updates had passed, whatever its size.

**Fix.** With a measured source, every step widens the bound by twice its size: once for the time before the step, which may be the right one, and once for an overshoot of the daemon's correction.
After three updates the step is forgotten. Only a bound of over 100 ms counts as none. The alert still reports a step beyond the source's bound.

A tester (a model) found that steps under three updates apart added up for good, so they are now forgotten in generations (`TestRepeatedStepsDoNotAddUp`).
In 15 steps of 0.6 to 45 ms under a real chronyd, that tester's model of the interval always had the true time; the error reached 85% of the bound.

**Tests.** `TestSmallStepWidensMeasuredBoundUntilItIsMeasured` failed before. The smaller steps of `TestMeasuredClockRecoversAfterStep`, which must lose the bound, are now 50 ms instead of 5.

**Cost.** For three updates, a step within the bound widens the interval by four times its size instead of once.
