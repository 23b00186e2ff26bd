# A partitioned node answered `WRONGPASS` to a new password

**Found by** an independent tester (a model) of the clients and the tools.

**Symptom.** A password was rotated while a site was partitioned, and that site's proxy then started. All of 15 connections got `WRONGPASS`, although the fallback sites had the password. So too at `15a9483`.

**Cause.** A node without a majority answered from its stored users, and the proxy takes `WRONGPASS` as final. It also took the `NOAUTH` replies after a `LOADING` login for the user's removal, and closed the client's connection.

**Fix.** Such a node answers an unknown password with `CLUSTERDOWN`. A link whose `HELLO` gets a refusal fails before it sends a write, so its commands go to another node.

**Tests.** `TestLoginThatTheSiteCannotCheckUsesAFallbackSite` and `TestLoadingNodeCallsNoPasswordWrong`. In the tester's script, none of the 15 connections fails.
The latter test and `TestUserCommandsChangeEveryNodeWithoutFiles` expected `WRONGPASS` in that state. They still require that the login fails.

**Cost.** During an outage, a wrong password gets `CLUSTERDOWN` too.
