# A workload test crashed on a loaded machine

**Found by** the race detector's step of `.ci/run`, at a load average above 100.

**Symptom.** `TestRunAcceptsCorrectCluster` dereferenced a nil `LocalReadShare`, once.

**Cause.** The test was wrong. The share is nil if no command lies between a node's two samples, as after a stall that spans the measurement of 400 ms.

**Fix.** The test's nodes count each sample as a command, and the test asserts that the last sample follows the measurement.
A tester (a model) showed that this missed a late first sample, and wrote `sample_times_test.go`, which checks both times on a virtual clock.

**Cost.** None: the product is unchanged.
