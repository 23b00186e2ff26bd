# An emptied voter confirmed a removed user

**Found by** an independent tester (a model) of the fix in node-serves-removed-user.md.

**Symptom.** One of three voters missed a removal, and another lost its disk or its file `settings`. Cut off from the third, the two served the removed user. A restored disk did the same.

**Cause.** The echo of a voter that had forgotten a change counted toward a confirmation.

**Fix.** A node marks its lease replies as unverified, and such echoes do not count. The mark ends if it has started with an intact log and its settings, if a majority of verified voters has confirmed it since its start,
or once it has finished R6 in a range and has the settings of each of that range's live voters. With an intact log but no settings it needs all of them, unless a majority has none either.
Ignoring timestamp 0 is not enough, because the voter adopts the stale one's settings at once.

**Tests.** `TestEmptiedVoterConfirmsNoOutdatedSettings` and `TestRestartedVotersConfirmEachOther`.

**Cost.** One record on the lease stream, which older nodes skip. While every range is blocked after a reboot of most voters, nodes serve no change history, and `recover` needs a node's certificate.

**Not covered.** A disk that passes for intact (`undetected-restore`).

**A second restart.** A voter whose file `settings` was deleted stored the stale voter's, and passed for intact at its next start. The file now has a mark until the node is verified, which costs one more write of it.
Earlier releases ignore the mark (`TestVoterThatLostItsSettingsConfirmsNobodyAfterSecondRestart`).
