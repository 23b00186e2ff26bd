# A restarted node's scan omitted a keyspace

**Found by** an independent test of `ef148fdb`.

**Symptom.** A node started with an empty or restored disk, and a file from before `keyspace create`. For a few round trips, `SCAN` completed with 0 of 200 keys, and `DBSIZE` was 10 instead of 210.

**Cause.** The node chose the keyspaces by the configuration of its start, and the voters' admin ports answered any node.

**Fix.** Both commands wait for a [confirmed configuration](../confirmed-configuration.md), and fail if the site's keyspaces change while they run. A request to a holder names the caller's site, rank and keyspaces, and the holder refuses an outdated one.

**Tests.** `TestEnumerationWaitsForConfirmedConfiguration` and `TestHolderRefusesCallerWithOtherKeyspaces`.

**Cost.** After a start, these commands wait up to 1.5 s for the voters, and then get `LOADING`.
