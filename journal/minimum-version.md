# The minimum version

**Problem.** Five known issues needed a peer of wire version 6 or 7, and no newer node could fix them. The code had a branch for such peers in the
transport, the engine, the settings and the tools, and each new feature would have had to work at four cluster versions.

**Decision.** A rolling upgrade starts from `b1d367f` at cluster version 8. Older data opens when all nodes start the new release together.

| Option for old data | Result |
|---|---|
| Refuse a directory below version 8 | Rejected: the data of a release must keep opening |
| Store version 8 at the first start | Rejected: a node that is upgraded by mistake would then spread it to a cluster that may still have a node of `15a9483` |
| Behave as version 8, and leave the stored number until the next change of the settings | Chosen. Only `identity.json` changes, to a format that `b1d367f` opens, so the mistaken node can run that release |

**Which peers to refuse.** A minimum wire version of 8 is not enough, because `b1d367f` offers version 8 also at cluster version 6 or 7. Its lowest offered version is its cluster version, though.
The first plan refused every peer whose lowest is below 8. That also refuses an emptied `b1d367f` node in the middle of a proper upgrade, which offers 6 until it has the settings.
So a peer is refused only if neither end knows that the cluster has version 8.

| Issue | Outcome |
|---|---|
| `uncertain-write-before-version-8` | Every leader enforces deadlines. A proxy before `b1d367f` is an ordinary client that abandons its writes, which no version check sees |
| `lost-removal-before-version-8` | Every change records its time. `TestLostRemovalFromSettingsOfVersion7Returns` passes |
| `copy-during-downgrade` | The releases that left the stamps stale no longer open the directory, and an upgrade from them has every node present |
| `cuts-at-earlier-release` | The tools refuse such a cluster. Existing backups keep the defect, and [no reader can decide it](bugs/tools-trust-earlier-release.md). The manifest now has its first exact time, and `restore` reports an earlier one |
| `abandoned-epoch-at-old-release` | Narrowed only. The guess that it would vanish was wrong: the missing ancestry is in the old data, so the same directory stops the range under the new release |

**Cost.** A cluster before `b1d367f` needs an outage or two rolling upgrades. `b1d367f` recorded no release in its backups, so a restore of any time that it recorded prints the warning, also if that time is exact.

**Tests.** `TestRollingUpgradeFromThePreviousReleaseUnderLoad`, `TestDataOfEveryReleaseOpensAfterAFullStop` and `TestRollingUpgradeNeedsThePreviousOneFinished` build the releases from the repository's history.
A fifth of the simulator's seeds start at version 8, and raise it during their faults.
