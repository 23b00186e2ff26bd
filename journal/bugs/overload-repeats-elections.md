# An overload of starved voters caused chains of elections

**Found by** `TestOverloadOfStarvedVotersDelaysFewReads`, which passed or failed as other changes shifted its seed.

**Symptom.** With three voters of five at 62 to 64% of steal, and twice the writes that they carry, some ranges had an election every 1 to 3 s. One had no working leader for 6 s, and its reads failed.

**Cause.** Votes, reports and appends waited about a second on the Raft channel, while the lease streams stayed quick.

1. A leader returned a range to its preferred voter, whose votes then took longer than a candidacy.
2. A voter that had not yet received the winner's first append reported it, or campaigned.
3. Reports arrived long after their senders had heard from the leader again, and a voter campaigned on them.

**Fix.** A leader does not rebalance for a lease period after one of its releases took over 750 ms. In an overload, a voter that has heard of a live winner on a lease stream waits up to two periods for its append,
and one that reaches its leader waits a candidacy before it campaigns.

**Tests.** `TestNoRebalancingWhileRaftMessagesQueue`, `TestOverloadedVotersWaitForFirstAppendOfAnnouncedWinner` and `TestOverloadedVoterThatReachesLeaderIgnoresBriefReports` failed before.
The variants were chosen on seeds 1 to 16 of the overload test. These are seeds 17 to 48:

| | Elections during the load | Failed reads | Highest read p99, ms | Seeds that miss the test's limits | Mean of successful writes |
|---|---|---|---|---|---|
| Before | 302 | 7 | 1,069 | 8 | 24,600 |
| The fix | 92 | 0 | 378 | 5 | 24,500 |
| Starved voters also report 12 more followers, so that feeds leave them (not kept) | 77 | 0 | 383 | 5 | 27,100 |

The last would concentrate the feeds of 35 sites on two voters, which was not measured.

**Cost.** In an overload, a failover takes up to a second longer if the successor still reaches the old leader. A winner whose Raft channel alone fails is replaced up to 4 s later. A lasting overload can keep the leaderships uneven.

**What remains.** A sixth of the seeds still exceed the p99 of 250 ms, mostly through late feeds, so an unrelated change can still fail that test.
Raft delays of 500 to 750 ms each way leave the releases in time and the votes late; a transfer then still fails.

| Attempt, on seeds 1 to 16 | Result |
|---|---|
| No rebalancing to a voter with much more steal | 10 seeds within the p99, as before |
| Nor any while the transit delay between voters exceeds 500 ms | 11 seeds |
| The two waits, without the rule for rebalancing | 9 seeds |
| Half of the lowest rate limit, on a later engine | 11 seeds, against 13 |
