# A voter that had missed the first settings held its clients' writes

**Found by** seed 1,335 of `TestSeeds`, after other changes had shifted its schedule.

**Symptom.** A voter was down when the cluster stored its first settings, and returned while two others of five were down. Its clients' writes got `TRYAGAIN` until one of those returned.

**Cause.** A node sends no command to another site until a majority has confirmed its configuration, and counts only voters with verified settings. This voter had no settings file,
which it cannot tell from a lost one, so it needed every voter to verify them, and did not count itself.

**First fix.** For its own configuration, a voter counted itself if its log was intact and it had started without settings. A review by another model reproduced two remaining outages:
a majority that needs two such voters, and a non-voter that restarts meanwhile. A reply did not say why its settings were unverified.

**Fix.** The record `UnverifiedSettings` now says whether its sender started with an intact Raft log. Such a voter counts for every node's configuration: it has either lost no disk, or has since passed R6 and received the configuration.
The confirmation of users is unchanged.

**Tests.** The scenario `needed-voter-missed-the-first-settings` failed before the first fix. `two-needed-voters-missed-the-first-settings` and `holder-restarts-beside-voter-that-missed-the-first-settings` failed before the second.
The mutation `keyspace-emptied-voter-confirms` counts an emptied voter too.

**Cost.** One byte in the replies of such a voter. One of wire version 9 omits it, and does not count.
