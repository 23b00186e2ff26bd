# Assumption: a clock error that no exchange shows

**Found by** the developers (models), and documented as a limit.

**Symptom.** A wrong clock behind a matching asymmetry, or wrong clocks at most voters, give stale reads of scheduled writes and early expiry.

**Cause.** A node checks its clock only against the voters' messages.

**Why no fix keeps reads local.** In one execution a node's clock is right, and each direction to the voters takes 75 ms. In another its clock is 30 ms slow, and the directions take 45 ms out and 105 ms back. Every timestamp that any node sees is equal.
Likewise, two correct voters and a wrong one look like two wrong ones and a correct one. Assuming no symmetry widens the interval to a round trip, so that each read of a key with a write in flight waits about that long.
That is what `unscheduled_keys` offers for chosen keys. It cannot make expiry exact.

**Tests.** `TestWrongClockBehindAsymmetricPath` requires the stale read with scheduled writes, and none with `unscheduled_keys`. docs/guarantees.md states the assumption.

**Cost.** None.
