# A node panicked at its start on a busy machine

**Found by** an independent tester (a model) of the engine.

**Symptom.** With pauses of 110 ms during the start, 2 to 5 of 10 starts ended in a nil dereference.

**Cause.** The goroutine that adopts the peers' retention described the cluster after 100 ms. That reads the slot map, which a later step of the start creates.

**Fix.** It waits for the slot map.

**Test.** `TestPeerRetentionNeedsNoLaterStepOfTheStart`.

**Cost.** None.
