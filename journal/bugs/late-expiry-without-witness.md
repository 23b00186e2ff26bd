# A key outlived its deadline during the move of a sole voter

**Found by** an independent tester (a model) of the core, once.

**Symptom.** A key with `PX 306` was read 400 ms after its write's acknowledgement. The history was linearizable, since no read had found the key expired.

**Cause.** A holder that adopts a configuration with another sole voter has no witness of the time until its first exchange with that voter, but still has a lease.
It then returned every key that no seal covered, however old its deadline. The tester's log shows that the reading node had adopted that configuration 430 ms earlier, and the simulator repeats the case.

**Fix.** Without a witness, a read whose key has expired by the node's own clock becomes an entry, so the leader decides. A wrong clock thus expires no key early.

**Test.** `TestKeyExpiresOnTimeDuringMoveOfSoleVoter`. The case was not repeated on real processes.

**Cost.** Those reads take as long as a write, as they do with a witness. Without one, each read makes a system call.
