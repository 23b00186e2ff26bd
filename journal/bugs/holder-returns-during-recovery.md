# A holder that returned during `recover` never became ready

**Found by** one of 12,000 random simulations.

**Symptom.** A holder with an earlier epoch returned between the fence and the start of an epoch that gave its own up. It then stayed without a lease.

**Cause.** Voters looked for divergence only when a report arrived. That report was older than their epoch, and the holder had no reason to repeat it.

**Fix.** A node also checks the existing reports when it enters an epoch.

**Test.** The scenario `holder-returns-between-fence-and-epoch`.

**Cost.** None.
