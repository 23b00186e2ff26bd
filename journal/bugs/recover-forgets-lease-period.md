# `recover` waited too briefly for a lease of a forgotten period

**Found by** a review of the documented limits.

**Symptom.** In the simulator, a cut-off holder read stale values after a recovery by nodes whose disks all preceded a raise of `lease_period`.

**Cause.** The wait came from the longest period that the answering nodes knew.

**Fix.** If no voter answers with a log and a holder is silent, the wait is that of the longest possible period.

**Tests.** The scenario `resumption-by-nodes-that-all-forgot-raised-period`, with the mutation `r11-lost-disks-know-period`.

**Cost.** Such a recovery waits 36 s. An [undetected restore](restored-directory-passes-for-original.md) still counts as a log.
