# A site was shown as a voter and had no votes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `recover --destroyed` had ended a `site add --voter`, `status` listed four voter sites, every range had three, and `site promote` exited with status 0 without effect.

**Cause.** The step that copies the ranges already set the role, and `site promote` compared only the role.

**Fix.** The role comes with the votes. `site promote` also assigns votes to a site that has only the role.

**Test.** `TestSiteHasTheVoterRoleOnlyWithItsVotes`.

**Cost.** None.
