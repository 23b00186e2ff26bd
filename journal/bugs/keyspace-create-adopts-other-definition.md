# `keyspace create` succeeded with another command's sites

**Found by** an independent test of `ef148fdb`.

**Symptom.** A command with a wrong site and `--forwarding` was interrupted in its last step. The corrected command printed `done`, and the wrong site stored the keys.

**Cause.** The request was identified by its name and prefix. A repeated or concurrent command took any such request for its own.

**Fix.** The request has the whole definition, and a repeated command compares that with the keyspace that was added. The other commands already had all their arguments in their requests.

**Tests.** `TestCreationDoesNotAdoptAnInterruptedOneWithOtherSites` and `TestCreationsWithDifferentDefinitionsAreDifferentRequests`.

**Cost.** None.
