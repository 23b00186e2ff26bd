# `bootstrap` created a second cluster

**Found by** independent testers (models) of recovery and of the operator's commands.

**Symptom.** The emptied first node of a grown cluster accepted `bootstrap`, and returned nil for frozen cards. Two concurrent commands gave the nodes two cluster IDs.

**Cause.** The command asked only the nodes of its file, and sent its ID to all voters at once.

**Fix.** A node refuses while an unknown member of its deployment tries to connect. The voter with the lowest ID is bootstrapped first.

**Tests.** `TestEmptiedFirstNodeRefusesBootstrap`, `TestReplacedNodeNoticesItsCluster`, `TestBootstrapThatLosesTheFirstVoterChangesNoOther`.

**Cost.** A node accepts `bootstrap` only 1 s after its start.

**Not fixed.** An empty node that no member has reached yet cannot differ from a new one. `TestEmptiedFirstNodeRefusesBootstrapWhileOtherMembersAreDown` shows it, as an expected failure.
