# Withdrawal of the site lease

## Problem

The [site lease](site-lease.md) guarded against one false statement by an operator: that paused voters are destroyed. An independent test of `ef148fdb` showed its price and its gaps on real processes:

| Case | Result |
|---|---|
| 7 of 11 sites, with 4 of 5 voters, on one side of a partition | 238 of 238 writes and reads refused |
| `site move-voter`, `site remove`, `site add`, `keyspace set` or an automatic move, with one or two sites down | A serving cluster stopped, with the record that could undo the change |
| 11 sites lose two voters | The second standby never took over |
| Paused voters are named in a cluster of 7 sites, or in a keyspace of 3 | 100 of 100 stale reads, and no warning |

## Options

| Option | Defect |
|---|---|
| Count the confirmers before every step | Ends the outages that commands cause, but not the first row, and turns the others into refusals of the prescribed repair |
| Make the lease optional | Two protocols to test, and the default must still choose |
| Keep it until `upgrade finish` | Keeps 187 lines of the engine and their mutations for the length of an upgrade, and keeps the outages until the operator finishes it |
| **Delete it, and let `recover` refuse** | The operator must assert that the voters are off. That was already so in small clusters, but nothing asked |

Only the last was built. The same partition now refuses 0 of 245 writes and 0 of 245 reads (one run). Each lease request and each release loses one check, and `recover` its wait of two periods.

## What an upgrade needs

Holders sent nothing for the lease alone, so upgraded nodes remain confirmers of the old voters. They still decode the old voters' blockage, and `FormerLayout` keeps its form.
`checkStep` counts confirmers while any node reports wire version 9 as its highest. That is more exact than the cluster version, which would keep refusing after the last node is upgraded.

The old `recover` counts on the lease, so upgraded nodes refuse it. It needs half of the non-voter sites, so it meets an upgraded node if those go first. That argument fails for a keyspace whose voters are global non-voters,
so the upgrade steps replace the command before any node. The old `keyspace create` uses the same route, and is refused too.

## Which nodes could be a majority

The sets of the logs, the fences and the configuration are known exactly. If the nodes that answer may have missed a change, the first draft counted only the candidate sites of the former layout.
That misses voters that an earlier run removed when no log remains, and an operator's move. Now every destroyed node counts in that case. A needless refusal costs one flag, and a missing one costs data.

That wider count made a cut-off region block the removal of an unrelated site, in a unit test. A keyspace that the removal does not change now matters only if a named node is in its silent majority.
