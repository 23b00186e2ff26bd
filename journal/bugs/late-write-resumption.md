# Writes resumed later than one lease period

**Found by** independent testers (models) of the core and of recorded histories.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A key was blocked for 8.1 s after its forward was lost | A timeout of 3.8 s, and then a guard of 3.8 s | The forward's deadline ends both, from cluster version 8 | Scenario `proposal-outlives-forward-target` |
| 2.1 s after a neighbor's quick restart | Writes waited behind forwards to the old process | Lease replies name the process, and those forwards end at once | Scenario `forward-target-restarts` |
| 2.1 s after ten idle minutes | The unused Raft connections had closed | Voters keep them open | `TestIdleVotersKeepTheRaftChannelConnected` |

**Cost.** One empty message a minute for each pair of voters. See also [the deadlines](uncertain-write-overtaken.md).
