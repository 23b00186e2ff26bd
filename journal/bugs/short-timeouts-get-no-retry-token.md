# Writes with short timeouts failed after an outage had ended

**Found by** an independent test of the [budget for retries](../retry-budget.md), before its release.

**Symptom.** Two of three voters were paused for 4 s. 66 writes with a timeout of 3 s that began in the second after the pause were never sent, while the cluster answered others in 1.3 s. With `ef148fdb` none of that second failed.

**Cause.** A waiting write got no token unless twice the last attempt's delay remained until its deadline. An outage raises that to 3 s, so a write with a shorter timeout never qualified.

**Fix.** The rule applies only in the second half of a write's timeout.

**Test.** `TestWaitingWriteWithAShortTimeoutGetsAToken`.

**Cost.** In a lasting overload, more of the failures of calls with timeouts below 6 s can be uncertain.
