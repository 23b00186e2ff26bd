# Three outages need an operator or another node

**Found by** a review of the documented limits. **Not fixed.** `TestOutagesEndWithoutAnOperator` shows the last two, and is expected to fail.

| Outage | Why it stays |
|---|---|
| Two of three voters have rebooted, and the third is absent | Rebooted B and C, with A absent, look like a lagging C and a B on a disk snapshot. A and B may then have committed a write that only A still has. `recover --if-lossless --assume-no-restore` is the operator's statement that no snapshot was restored. [Four of five voters now resume by themselves](../log-quorum.md) |
| Cuts pause with one of three voters down and a wrong clock at another | The two clocks contradict each other, and either may be the right one. A cut by the later one could omit a write |
| All disks are restored from snapshots with a `lease_period` below four round trips | Snapshots look like a reboot during a passing network delay, after which the operator's period must still bound the write stalls. `config set --without-quorum` ends it. Copies of files are fixed: their voters return to the period of `cluster.toml` (`TestCopiedVotersReplaceAnUnusableLeasePeriod`, `TestDistantCopiedVoterKeepsTheLeasePeriod`) |

**Cost.** None for the three outages, which are not fixed. That of the fix for copies of files is not measured.
