# A burst of writes got increments of expiring counters refused

**Found by** a model, in the simulator.

**Symptom.** Beside a burst of 800 KB, a fifth of 3,000 `INCR`s a second got `TRYAGAIN`. Their keys had 1 to 3 s to live.

**Cause.** A renewal whose key could be sealed within the longest wait of the origin's window passed the queue at a reserved rate, and the excess was refused at once. The actual wait was far shorter.

**Fix.** The excess keeps its position in the queue. It is refused only when a further wait could bring it to the leader after the seal, so its client still has the same second in which to resend it.

**Test.** `TestBurstRefusesNoIncrementOfExpiringCounter`. The scenario `renewal-beyond-reserved-rate-is-refused` still detects its mutation.

**Cost.** A refusal can come up to 1.5 s later. The origin visits these writes every 50 ms.
