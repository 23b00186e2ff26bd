# A slow start panicked

**Found by** an independent tester (a model) of the engine.

**Symptom.** On a busy machine, or with pauses of 110 ms, a restarted node sometimes ended with a nil dereference. No release has the bug.

**Cause.** `followPeerRetention` read the slot map 100 ms after its own start, but a later step of the node's start creates that map.

**Fix.** `DescribeCluster` returns an error until then, and the loop repeats it. The map's other readers start after its creation.

**Test.** `TestClusterIsNotDescribedBeforeTheFirstSlotMap`.

**Cost.** Not measured.
