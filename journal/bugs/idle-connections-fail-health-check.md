# Idle connections failed `/healthz`

**Found by** an independent tester (a model) of access control.

**Symptom.** With 1,000 idle connections without credentials, the admin port of a serving node refused everything, so a supervisor restarted it.

**Cause.** At its limit the port closed the newest connection.

**Fix.** It closes the one that has waited longest for an accepted request.

**Test.** `TestIdleConnectionsKeepOutNoHealthCheck`.

**Cost.** At the limit, a monitor's idle connection may be closed between two requests.
