# The proxy lost its fallback sites after a pause

**Found by** an independent test of the [confirmed configuration](../confirmed-configuration.md), before its release.

**Symptom.** With its home site down, a proxy was stopped for 2.3 s. It then refused 39 to 59 of the 60 commands that had arrived meanwhile. `ef148fdb` answered all.

**Cause.** The confirmation of the keyspaces lapses after 2 s, and the next probe needs a round trip. The Go client retries until then, but the proxy does not.

**Fix.** If the confirmation has lapsed although a node's last probe succeeded, a session waits for the next answer, for up to a quarter of the answer timeout. A longer lifetime would have weakened the residency check.

**Test.** `TestCommandsAwaitLateConfirmation`.

**Cost.** One comparison for each command. If every serving node becomes silent, commands wait up to 1 s between the lapse and the failure of the probes, which is about 3 s.
