# An erasure made the history of other keyspaces unreadable

**Found by** an independent test of the [erasure of a keyspace's history](../confirmed-configuration.md), before its release.

**Symptom.** Ranges moved between the nodes of a site, and the site then left a regional keyspace. A reader of `global` whose history remained only at that site failed with `the changes after the cursor are no longer retained`.

**Cause.** The history keeps the dictionaries of moved ranges. Their files named no range, so the erasure deleted all of them.

**Fix.** A file's name has a range that used the dictionary, and so its keyspace. An erasure deletes only those of its keyspace, and the files of `ef148fdb`, which expire after a day anyway.

**Test.** `TestErasureKeepsDictionariesOfOtherRanges`.

**Cost.** A node that is downgraded to `ef148fdb` ignores the new files, so its history of ranges that it has just given up has a gap.
