# Site lease

This rule was [withdrawn](site-lease-withdrawal.md). The page describes release `ef148fdb`, whose tests it names.

## Problem

Three of five voters were paused, and `recover --destroyed` named them. In a cluster of 12 sites at b1d367f they then served 8,464 stale reads in 6 s, and lost 565 acknowledged writes.
[An earlier attempt](bugs/destroyed-voters-still-run.md) ended that, and was rejected because two of three voters stopped whenever the two other sites were down. With 35 other sites the
trade is different: voters that reach fewer than 18 of them are usually the smaller side of a partition.

## Design

A voter served only while every other voter, or over half of the non-voter sites, had confirmed one of its lease replies within two periods. The same steps now give no stale read and no lost write, in three runs of three. The alternatives below were argued, not built.

| Question | Chosen | Alternative, and its defect |
|---|---|---|
| What carries the lease | `ConfirmedAt` and the fence flag, which lease requests already have. No message or byte is added, and holders of b1d367f are valid confirmers | A request of its own would add a message for each site and voter |
| What a voter without it stops | Its covers and its releases | Withholding grants leaves the reads that echoes confirm, and the writes. Grants also belong to all ranges, while a fence has one |
| Where the times are | In the streams. Ranges are visited when a stream expires or returns | An expiry for each range makes the idle cost depend on the range count |
| When it is checked | Before each answer and each release | A check in the tick comes too late for the requests that queued during a pause |
| Duration | Two periods, which is also when a silent stream closes | With a grant's duration, a failover or a slow majority of sites would end it. Only `recover` waits for it |
| Who waits | The command, after the fences | The source of the epoch would need a new field, which an earlier release ignores |
| Which sites `recover` counts | Those before any `--destroyed`, stored as `FormerLayout` | By the current configuration, two runs could each remove some sites until the rest were half |

The command checks the sites before it distributes the reduced membership. That configuration outranks the other side's, and would stop those nodes for good when the partition ends, even after a refusal.

A cluster that has really lost every voter, or most voters and most other sites, must stay recoverable. `--assume-powered-off` is for that. Dropping the clause "or every voter" would cover the first case too,
but then an outage of half of the non-voter sites would stop five healthy voters.

## What a fence does not cover

An independent tester (a model) found two ways to 200 stale reads of 200, and two sides that take writes, on nine real processes with three voters (one run each).

**The command of b1d367f** makes none of these checks, and needs no log quorum. Nodes now refuse its first change, as they did for the commands before it (`TestOlderRecoveryIsRefused`).

**A fenced node loses its disk,** starts with the old `cluster.toml`, and reaches only the destroyed voters' side. It is then their confirmer again. With its disk, or with the rewritten file, that side stayed down.
No rule can prevent it: that side and the emptied node have the same files and messages if nobody ran `recover` and the other sites are merely down. They then have most voters and most sites, and must serve.
Not counting emptied nodes would give up that promise, and would still miss a disk snapshot. `TestEmptiedConfirmerMustStartWithTheRewrittenConfiguration` runs both executions and the remedy.

## Cost

The simulator's world40, `TestFailoverTime` with 96 seeds. The random source was seeded again at each episode, so both columns have the same 288 faults. Times are the median, p90 and maximum, in ms.

| Faulted voter sites | Slowest write, without the lease | With it | Blocked reads, without | With it |
|---|---|---|---|---|
| 0 | 937, 1,029, 1,119 | 932, 1,015, 1,090 | 0, 4, 52 | 0, 8, 56 |
| 1 | 1,163, 1,344, 1,529 | 1,177, 1,352, 1,607 | 16, 112, 556 | 20, 128, 480 |
| 2 | 1,319, 1,586, 1,974 | 1,312, 1,568, 1,897 | 76, 276, 744 | 76, 272, 724 |

A first comparison of 60 seeds had different faults on each side, because the lease delays the first cover by a round trip and so shifts every later draw. It showed a p90 of blocked reads
of 432 against 232 ms for two voters, and a slowest write of 1,310 against 1,671 ms for one. The first looked like a regression, and neither difference survived the pairing.

An idle node of 40 sites sends at most 901 messages a second, with the lease and without. `recover` takes two periods longer if most voters are silent.

The availability that is given up: one voter site together with half of the non-voter sites. An interrupted `recover` that has fenced half of those sites and no voter has the same effect
at the next failure of a voter, until the command runs again.

## Tests

Twelve scenarios and eight mutations, `r12-*`. `TestSiteLeaseSeeds` runs the random faults in clusters that have the lease, and random partitions that are declared destroyed; 1,000 seeds passed.

## A new voter with an old Raft log

In seed 688 a voter move never ended. The leader adds a node only once it covers the range, and that needs its site lease. The node gets no Raft entries before its addition, so it kept asking for the confirmations of the old voter set in its log.
Until its addition, a node now also accepts the later set of its copy. Keeping both alternatives changes no run in which the old set confirms.

That is safe because the copy's set is committed: the node then has a site lease exactly where a voter that had applied those entries would. Once its copy has its own addition, it falls back
to its log's set until Raft has caught up, which can only end the lease early. The scenario `log-of-new-voter-names-a-departed-voter` and the mutation `r12-new-voter-needs-departed-voters` cover it.
