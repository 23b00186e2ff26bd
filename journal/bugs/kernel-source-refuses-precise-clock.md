# The kernel source gave a precise clock no bound

**Found by** a model that read the check for systemd-timesyncd.

**Symptom.** With `clock.source = 'kernel'` and an `esterror` of zero, a node had no clock bound, so reads waited for pending writes. No answer was wrong.

**Cause.** The field has whole microseconds, so a daemon with a smaller estimate writes zero, as systemd-timesyncd always does.

**Fix.** systemd-timesyncd also writes zero to `maxerror`, to which the kernel adds 500 µs each second. Any other `maxerror` than a multiple of that now gives a bound.
A daemon that writes zero to both fields still gives none.

**Test.** `TestKernelStateWithSubmicrosecondEstimateGivesBound`, with constructed values. No PTP clock was tried.

**Cost.** None.
