# A rebooted voter never recovered on a slow link

**Found by** an independent tester (a model) of load.

**Symptom.** At 100 Mbit/s a rebooted voter had not recovered after 120 s of writes. After a reboot of all voters during large writes, no range served.

**Cause.** Every voter answered with all entries that the querier lacked. An answer counts for half a lease period, a late one was discarded, and the next round asked again.

**Fix.** Answers have no entries. The voter fetches those from one node, one chunk at a time, and keeps them across rounds. In the simulator the link still collapsed, for two further reasons: the leader resent everything since the voter's last acknowledgement, and each stall of the feed requested the backlog from the next voter. The voter now acknowledges its adopted log, and changes of the source back off. Postponing the round until the feed had caught up did not help, and was removed.

**Tests.** `TestRebootedVoterRecoversOnLimitedLink`, `TestRebootedVotersRecoverLargeEntryOnLimitedLink`, `TestLateChunkCountsInNextRound`. On real processes the three cases took 23 to 26 s, 20 to 50 s and 5 to 8 s (three runs each, on two CPUs). In a trace of the second, R6 had ended after 4 s, and the nodes then exchanged 300 MB. Raft probably resends the large entry after each queued heartbeat.

**Cost.** One more round trip for each chunk. With a fixed size, a hot range took 8 to 16 s in place of 3, so timely chunks now double (3.1 to 4.3 s in three runs). The query has a new optional field. Earlier releases ignore it, and send one chunk of any size.
