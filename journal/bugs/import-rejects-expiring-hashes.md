# Import rejected hashes that expired while it read them

**Found by** an independent test of `ef148fdb`. 38 of 27,506 were rejected, as of type `none` or as having an expiring field, so the status was 1.

**Cause.** A hash takes five commands, and three of them did not expect an absent key.

**Fix.** Each counts it as expired, as for strings.

**Test.** `TestHashThatExpiresDuringItsScanIsAbsent` removes the key before each command.
