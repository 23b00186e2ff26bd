# `site set-standbys` succeeded and set no standby

**Found by** an independent test of `ef148fdb`.

**Symptom.** During a rolling upgrade from `b1d367f`, the command printed `done`, and the cluster had no standby.

**Cause.** Only an upgraded node checked the cluster version. An old one dropped the fields that it did not know, and the empty change completed.

**Fix.** The command checks the cluster version in the nodes' statuses before it writes.

**Tests.** `TestCommandRefusesTheFirstStandbyBeforeTheUpgradeIsFinished`.

**Cost.** None.
