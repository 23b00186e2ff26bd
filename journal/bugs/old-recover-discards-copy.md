# `recover` of `5fa2a26` discarded the copy of an upgraded node

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** During a rolling upgrade, the old command reported no answer from the only node with 200 freezes, exited with status 0, and lost them.

**Cause.** It cannot decode a later release's copies, and takes that for silence.

**Fix.** Before its first fence, every release stores the configuration at all nodes and stops if one refuses. A node now refuses that request from an older command.

**Test.** `TestOlderRecoveryIsRefused`.

**Cost.** `recover` of `15a9483` is refused too. The documentation already required one release for the command and the nodes.
