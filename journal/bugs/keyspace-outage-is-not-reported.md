# The total outage of a keyspace was not reported

**Found by** an independent test of `ef148fdb`.

**Symptom.** With every node of a keyspace down, `leasekv status` showed 0 ranges down, and no critical alert fired.

**Cause.** A range counted as down only if a holder answered and refused it. `LeasekvClusterDown` counted the sites outside the keyspace as serving.

**Fix.** A regional range is also down if none of its holders answers while another node does. `LeasekvKeyspaceDown` compares only the keyspace's sites. A recording rule remembers the keyspaces, so it works with released nodes, and a Prometheus that scrapes one region expects no other.

**Tests.** `TestKeyspaceWithoutReachableNodeIsDown`, and a case in `deploy/alerts_test.yml`.

**Cost.** A region that is only cut off from the operator or from Prometheus is reported as down.
