# The site lease stopped a connected majority

**Found by** an independent test of `ef148fdb`.

**Symptom.** A side with 7 of 11 sites and 4 of 5 voters refused every command. Prescribed `site` and `keyspace set` commands and an automatic move stopped serving clusters, and a second standby never took over.

**Cause.** While a voter was silent, the others needed over half of the non-voter sites. Neither the old nor the new site of a move counted among those, and only the supervisor checked that, with a spare that it could not reach.

**Fix.** The rule is [withdrawn](../site-lease-withdrawal.md).

**Tests.** The scenarios `voter-majority-needs-no-other-site`, `majority-side-serves-without-most-other-sites` and `move-needs-no-other-site`. `TestStepsKeepTheConfirmersOnlyForVotersOfWireVersion9` covers a rolling upgrade.

**Cost.** `recover --destroyed` [needs `--assume-powered-off`](paused-voters-serve-after-recover.md) for a majority of the voters.
