# Metadata was readable beyond a user's permissions, and some events had no audit record

**Found by** independent testers (models) of access control and of the tools.

**Symptom.** `admin` listed key names. `HELLO`, the outcome of a `WATCH` and the heartbeat stream outlived a revocation. A new admin had no audit record if its node lost power before it answered, nor had three kinds of refusal.

**Cause.** The routes for scans between nodes needed only the admin role. The other three checked the user once. An action was logged at its end, and those refusals were made outside the code that logs.

**Fix.** The routes need a member's certificate. `HELLO` and `EXEC` check the user again, and the admin port does so at each write of a response. A command is logged before its effect too. The guard makes the refusals.

**Tests.** `TestOpenConnectionLosesEveryPermissionWithItsUser` and `TestGuardAuditsRefusalsAndEndsStreamsOfRemovedUser`.

**Cost.** One SHA-256 for each write of an admin response (not measured), and a second audit record for each command.
