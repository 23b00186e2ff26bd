# `recover --destroyed` and `keyspace create` gave votes to wrong clocks

**Found by** an independent test of the [check before each membership step](../step-check.md).

**Symptom.** Two non-voter sites were an hour fast, which the guarantees allow. `recover --destroyed` chose them to replace two lost voters, although two sites with right clocks answered, and a key with 30 minutes to live
was gone. A keyspace that was created with those sites as voters lost such a key too.

**Cause.** Neither command takes membership steps, so neither called `checkStep`.

**Fix.** `keyspace create` applies the same rule, before it reserves the prefix and again before it adds the keyspace.

That rule cannot serve `recover`: 75 s after the voters had failed, every node reported an offset of zero. The status therefore has the node's own time, and the command compares the clocks itself.
It passes over a node that differs by more than 5 s from most nodes, or from most of the remaining voters, and refuses if it would need one. Its own clock counts in both groups.
Either group alone can be wrong within the guarantees: the one remaining voter, or most non-voters.

**Tests.** `TestRecoveryGivesNoVoteToAWrongClock`, `TestNewKeyspaceGivesNoVoteToAWrongClock` and `TestSuspectClocks`.

**Cost.** A recovery can wait for the operator to correct a clock. An error below 5 s, and a node of `ef148fdb`, are not detected.
