# Membership changes

The engine moves each range towards any newer placement table. That leaves three problems: one version number must never
have two tables, a moving range must stay readable in its site, and a change must survive any crash.

## Where the table lives

| Option | Result |
|---|---|
| A reserved key, updated by compare-and-set | Chosen. It reuses the replicated log, and nothing on the data path reads it. With 1,000 nodes the record, three tables, is 745 kB of JSON and 50 kB stored |
| A Raft group of its own | Not built: a second kind of range, with its own membership problem |
| Gossip with the highest version winning | Not built: two operators can give one version two tables |

The command drives the steps, and the next step is a function of the current table and the target (93 ms for 1,000
nodes). Resuming, aborting and replacing a node in mid-change are then the same loop with another target. A coordinator
inside the nodes would finish unattended, but needs an election and cannot rewrite the operator's `cluster.toml`.

## Steps

Giving the engine the final table at once would drop the old copy before the new one is loaded, and send a site's reads
over the WAN meanwhile. The change takes up to four versions instead: copy, switch, drop, remove. A replacement takes one,
because the dead node serves nothing and its ID should be refused at once.

Replacing a node is refused when its ranges have no quorum. The old ID can still complete R6's "every voter answers" with
an empty disk; a new ID never could.

## Movement against peers

Computed for 4,096 ranges, 40 sites of 25 nodes, and a 26th node at a voter site:

| Layout | Ranges moved | WAN peers of the new node |
|---|---|---|
| Before | | 39 for a typical node |
| Take the excess of every node | 157 | 975 |
| Then restore one interval per node | 1,133 more | 78 |

Minimal movement gives the new node a piece of every interval, so it shares ranges with every node of every other site.
It is the default because it is quick, and `site rebalance` is the remedy. The load of 975 peers was not measured.

## What the tests found

Three to five TLS nodes with emulated delay, 16 ranges, 600 reads and 40 writes a second: each change took 2 to 8 s,
with no violation.

- A drain answered 5 of 301 writes with `UNCERTAIN`. The departing holder kept originating writes, and then discarded the
  log that would have told their outcome. It now forwards new writes, and keeps its copy until its own are answered: 0 of 270.
- Moving the voter role while another voter was down did not finish, because a range keeps a working sixth voter until all
  are up. That is safe, but the progress gave no reason. It now names the voter. Replacing two dead voters of five during
  such a change, with two commands at once, completed it.
