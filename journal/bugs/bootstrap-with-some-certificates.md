# `bootstrap` with only some certificates blocked every range

**Found by** an independent tester (a model) of the fix in removed-admin-adds-user.md, which caused it.

**Symptom.** With only the first voter's certificate, `bootstrap` created the cluster there and failed at the next. Only `recover --accept-data-loss` ended that.

**Cause.** The command loaded each certificate just before its request.

**Fix.** Before the first request, every voter that needs a certificate must answer a query that only the certificate authenticates.

**Test.** `TestBootstrapChangesNothingUnlessEveryVoterAcceptsItsCertificate`.

**Cost.** One more query of each voter.
