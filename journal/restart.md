# R6 as one state machine

Three kinds of fault remained in a voter's restart at 5fa2a26. [recovery.md](recovery.md) has the rule's origin.

## A commit index from another answer

A rebooted voter combined the highest log with the highest commit index of any answer. Answers are up to a second apart, so it could commit
an entry that a later leader had replaced. `core/recovery` only said yes or no, and the engine assembled the state from several calls.
`Machine.Decide` now returns the log, term and commit index as one value.

### Why 100,000 seeds missed it

The fault needs all of these:

1. A follower with a leader's commit index and no entry of its term. That takes a split append. The limit was 1 MiB and simulated entries have a few bytes, so this was practically unreachable.
2. Two consecutive leaders that replicate nothing. Faults began at random times, and an election and its first append are milliseconds apart.
3. Five voters, since three must commit without the rebooted and the lagging one. A fifth of the seeds had five.
4. One answer that is later than the others by a whole election, and still within the round.

Seeds 1 to 3,000 with the fix reverted. Each row includes the earlier ones, and a tenth of the seeds have five voters and these faults:

| Simulator | Seeds that fail |
|---|---|
| Drawn message sizes; leaders that are muted at their first append; one stalled query; a slow follower | 0 |
| Writes at the muted leaders, and the previous failed leader as the only candidate | 0 |
| The late voter gets only the first appends | 3 |
| At least two failed leaders, and always one entry per message | 9 |
| Drop all appends of the range, and select the candidate by dropping leaderless reports instead of stalling links | 15 |

So the faults are aimed: they follow the protocol's events, with random nodes, counts and times. Independent faults would not have found this one.

The discarding of a querier's earlier acknowledgements had no test, and is needed: `follower-counts-lost-acknowledgement` stops the range without it.

## Intact disks

| Option | Verdict |
|---|---|
| Treat every start as a reboot | Not built. Each restart would cost a second and a rewrite of every log, and a crash of all nodes would need all five voters |
| Without a running majority, require every voter or most non-voter sites | Chosen, but not sufficient. Once a voter with the complete log answered, the restored one started, and elected a lagging voter |
| Mark the log as lost when a witness is ahead | Not built. A voter that merely lags looks the same, and would then need every voter |
| Support no log that lacks the witnessed position | Chosen. Every legitimate leader has that position. The first version guarded only votes, and its scenario still had a stale read: the restored voter's grants completed a lease. It now does not vouch either |
| Require every voter in a cluster without non-voter sites | Rejected. With three sites and one down, any process restart would need the operator. The limit is documented |

An independent check then put most witnesses on the side that had missed a forced recovery. The witnesses of R6 must intersect the nodes that R8 fences, and a fenced holder is no witness.

## The livelock

40 sites and 4,096 ranges on one shared machine, so these single runs show only the order of magnitude. Seconds until all nodes are ready, and in
parentheses the CPU seconds of one voter:

| | Load average before | Bootstrap | Crash of all nodes | Reboot of all nodes |
|---|---|---|---|---|
| 35cd99b | 4 | 3.5 | 4.5 (3.5) | 5.2 (3.3) |
| 5fa2a26 | 3 | 9.3 | 13.8 (11.7) | 6.5 (6.0) |
| Evaluate a round only when its input changes, witnesses last; check one copy per report | 8 | 4.8 | | |
| No second search of the subscribers, and no second report at the first choice of a feed source | 10 | 3.7 | 4.6 (4.1) | 5.9 (4.5) |

At 5fa2a26, rebuilding rounds took 32% of a voter's CPU time after the crash, and scanning all copies at each report 13%.

That did not end the livelock. At a load average near 100, four of four restarts were not ready after 25 to 40 s, and a third of a voter's time went to receiving
leaderless reports: each range without a leader repeated its report five times a second, however long the queues were.
`TestRestartOfSaturatedVoters` models this with a fixed rate of records between voters. Virtual seconds until all nodes serve, with 256 ranges and three seeds:

| Records per range and second | 8 | 4 | 2 | 1 |
|---|---|---|---|---|
| No new round while late answers arrive | 1.2 | 5.0 to 6.0 | over 60 | over 60 |
| Repeat a report once a second under overload (chosen) | 1.2 | 2.4 to 2.6 | 5.8 to 6.0 | over 60 |
| Both | 1.2 | 2.4 to 2.6 | 5.8 to 6.0 | over 60 |

The pause after late answers was the first guess, and was removed. The repetitions are still not paced by the receiver, so voters that are slower still can livelock.

## A lost snapshot chunk

`voter-returns-with-old-log` began to fail with these changes, and had already failed for about a third of the seeds beyond its three: the loss of the last chunk showed
only after five periods. Stalling the channel in the scenario hid that, and was reverted. The sender now follows an overdue confirmation with an empty chunk,
whose number reveals the gap. 60 of 60 seeds pass.
