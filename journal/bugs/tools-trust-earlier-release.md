# Restores and exports were wrong during a rolling upgrade

**Found by** an independent tester (a model) of upgrades and the tools.

**Symptom.** With two of three voters on `15a9483`, a restore put the backup's value into 606 to 790 of 3,000 keys that were written with `PX 300` after its start, with status 0. An export omitted a renewed key.

**Cause.** The fixes of restore-overwrites-expired-write.md, restore-skips-expired-keys.md and cut-omits-renewed-keys.md are in the leader and in the serving node. The tools accepted every cluster of version 7.

**Fix.** Before cluster version 8 the tools ask the voters and their sources for their wire versions. Requiring version 8 would have made an operator give up the downgrade in order to restore.

| Tool | With an earlier release among those nodes |
|---|---|
| `restore` | Refused. It checks again every 2 s and at its end, so a downgrade meanwhile fails it |
| `export` | Fails if a selected key is still stored after its deadline, because only such a key can have been renewed |
| `backup create` | Continues, and warns |
| `import` | Unchanged. It already fails if it abandoned a write without a deadline, and compares epochs itself |
| `changes` | Unchanged. It uses no deadlines, but lacks the mark of an inexact time |

**What remains** (`cuts-at-earlier-release`). An earlier leader writes the same entry for a `SET XX` that renews a key before its deadline as for a `SET NX` that begins after it with a shorter lead.
A cut between the deadline and that entry must have the key in one execution and not in the other, so no reader is right in both. A backup that refused such times would have none while id-keys expire.
Of the three possible answers, only the omission keeps the documented rules in both executions. The key's presence includes a write that began after the time, and a refusal makes a recorded time unrestorable.
The omitted renewal was acknowledged after the time, and the deadline that it replaced has passed.
A run after the upgrade that reads those leaders' entries does not warn. Those leaders do not mark inexact times either.

**Tests.** `TestEarlierReleaseAllowsBackupButNoRestore`, `TestRestoreFailsAfterDowngrade`, `TestExportAtEarlierReleaseFailsOnlyForUndecidedExpiry`, `TestSilentVoterIsAcceptedOnlyIfNoPeerRunsEarlierRelease`.
`TestCutIncludesRenewalAtLeaderOfEarlierRelease` is expected to fail.

**Cost.** No restore until the voters and one site are upgraded. Before `upgrade finish`, a paused voter delays a backup by up to 5 s and a restore by up to 15 s.

## Tried: refusing the undecided times

A prototype marked a time as undecided if a key's deadline had passed and its next record in the backup was not a deletion. No narrower rule is safe, by the two executions above.
It ran on two backups that `15a9483` followed for 36 s on world8, with id-keys, 50 `SET NX` locks and `PERSIST` shortly before the deadline, all with TTLs of about 5 s.

| | First backup | Second backup |
|---|---|---|
| Times, of 281, that it refused because of a lock, which was never renewed | 149 | 133 |
| Undecided keys at the latest time, the default of `restore` | 33 | 41 |
| Of those, keys that a client tried to renew | 0 | 2 |

So it refused half of the times and the default one, nearly always without cause, and nothing can repair a backup that is already recorded. That is worse than the omission, and the prototype was dropped.

## Later

The [minimum version](../minimum-version.md) replaced these checks and their tests by one refusal. The omission in existing backups is now an assumption in docs/guarantees.md.
