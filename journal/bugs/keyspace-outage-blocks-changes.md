# The outage of a keyspace blocked other sites' membership changes

**Found by** an independent test of `ef148fdb`.

**Symptom.** A keyspace had no majority, and one of its nodes rebooted. `node add` at another site waited without end, and so did `node abort`.

**Cause.** The change waited for each node's total of moving and recovering ranges.

**Fix.** The status has those counts for each keyspace, and a change omits the keyspaces that it does not affect.

**Tests.** `TestChangeWaitsOnlyForTheRangesOfAffectedKeyspaces`.

**Cost.** Two more metrics for each keyspace.
