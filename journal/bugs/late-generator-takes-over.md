# A late generator sent its neighbor's requests too

**Found by** the run at the peak on 110 machines.

**Symptom.** Without a fault, 949,000 requests were reported as taken over from failed machines. They doubled the load of generators that were already late.

**Cause.** A pacer took over a request if the neighbor was silent when it drew that request, not when the request was scheduled. Heartbeats ended with the measurement,
so from then on every neighbor was silent. A stall of the process itself also counted as silence.

**Fix.** A request that a heartbeat has followed is never taken over. Heartbeats continue for 0.5 s after the measurement, and silence is counted in the process's own heartbeats.

**Test.** `TestLatePacerTakesOverNothing`. The run on 110 machines was not repeated for this fix alone.
