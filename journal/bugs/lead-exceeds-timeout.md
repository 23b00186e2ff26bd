# Accepted settings made every write uncertain

**Found by** an independent tester (a model) of the core.

**Symptom.** With `lease_period=40s` and `lead_covers_expiry`, every write got `UNCERTAIN`.

**Cause.** The lead had no limit, and exceeded the write's timeout.

**Fix.** It is at most 1.9 s. Any lead is safe.

**Test.** `TestLeadThatCoversALongLeaseLetsWritesSucceed`.

**Cost.** With such periods the lead no longer covers a lease's expiry, so a holder's failure is handled by postponement. Not measured.
