# A voter that had missed the first settings held its clients' writes

**Found by** seed 1,335 of `TestSeeds`, after other changes had shifted its schedule.

**Symptom.** A voter was down when the cluster stored its first settings, and returned while two others of five were down. Its clients' writes got `TRYAGAIN` until one of those returned.

**Cause.** A node sends no command to another site until a majority has confirmed its configuration, and counts only voters with verified settings. This voter had no settings file,
which it cannot tell from a lost one, so it needed every voter to verify them, and did not count itself.

**Fix.** For its own configuration, a voter counts itself if its log is intact and it started without settings. The confirmation of users is unchanged.

**Test.** The scenario `needed-voter-missed-the-first-settings` failed before, also without those other changes.

**What remains.** By reading, the outage persists if the majority needs two such voters, or for a non-voter that restarts meanwhile, because a reply does not say why its settings are unverified.
