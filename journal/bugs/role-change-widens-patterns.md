# A change of role and back widened a user's patterns

**Found by** an independent tester (a model) of access control.

**Symptom.** After `--role read-only` and `--role read-write`, the purchase user could unfreeze cards.

**Cause.** A role dropped the patterns that it does not use, and the next role took their absence for all keys. A change to `monitor` and back did the same to `--keys`.

**Fix.** A read-only user keeps `write_keys`. Nodes before cluster version 8 reject that, so there the change is refused unless it drops them with `--write-keys '*'`. A user without patterns needs `--keys` to get a role with keys.

**Test.** `TestRoleChangesWidenNoKeyPatterns`.

**Cost.** Those two commands need one more flag. While such a read-only user exists, `user` commands of an earlier release are refused, because they would fail after the change was stored.
