# A failed update of cluster.toml hid that a change had taken effect

**Found by.** An independent tester (a model) of storage.

**How it showed.** With a read-only configuration directory, `site remove` removed the site and exited with status 1, with only the write error of the bootstrap marker.
`15a9483` does the same, with the write error of `cluster.toml`.

**Cause.** The commands write the file after the cluster has the new membership, and returned the error without that context. So did `recover`.

**Fix.** The error names the cluster's membership version, says that the change is not undone, and gives the next step.
There is no check beforehand: it would refuse an urgent `node abort` on a full disk, and the later write could still fail.

**Test.** `TestChangeReportsItsEffectIfConfigurationIsUnwritable`.

**Cost.** None.
