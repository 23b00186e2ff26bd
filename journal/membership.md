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
nodes). Resuming, aborting and replacing a node in mid-change are then the same loop with another target.

At first only the command could resume, on the belief that a coordinator inside the nodes needs an election. It does not:
every step is a compare-and-set, so several coordinators are safe. The first ready voter of the record's range now takes a
step that has been due for 15 s. The command stays, because it issues certificates and rewrites `cluster.toml`.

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
| Keep one interval per node (chosen) | 1,065 | At most 81 for any node, in any step |

Minimal movement gives the new node a piece of every interval, so it shares ranges with every node of every other site.
It was the default at first, with a separate command to restore the intervals. That made the peers of a node grow with the
nodes per site unless the operator remembered the command, and took 80 lines of balancing. Every change now keeps one
interval per node, and inserts new nodes at even distances. The price is a move of about a quarter of the site's ranges.

## The outcome of a command

A command took "my change was in the record, and now none is" for success. Suspended during another operator's `node abort`, it
printed `done`. The same inference failed a finished change once a later one had begun, and began an aborted change again
after a lost reply.

| Option | Result |
|---|---|
| Compare the final table with the target | Not built: a later change makes a success look like a failure |
| Keep the outcome of the last change, by command text | Not built: a suspension can span several changes, and commands repeat |
| Keep the last 64 requests, each with a random ID and its outcome | Chosen. A command whose ID is gone reports an unknown outcome |

## A record that is rolled back

Compare-and-set gives a version one table only while the key never moves backwards. After a restore, a node that is down can hold
a lost version 9 while the others write a new version 4.

| Option | Result |
|---|---|
| Continue from the newest table of any node | Built, but not enough: it misses nodes that are down |
| Break ties of the version by a digest | Not built: the lost version 9 would undo a change that reported `done`, and one node with an edited file would win half the time |
| Order by the epoch of the record's range | Not built: a restore of all disks starts no epoch |
| Order by a hybrid logical timestamp | Chosen. Reports carry its increase, so an idle stream still spends one byte |

The compare-and-set now covers a digest of the previous record, because a revision can repeat too. A rolled-back change continues
only if its steps lead to the nodes' table; otherwise its old target could undo later changes. The nodes may then rest at an
intermediate table, where `site set-copies` panicked on a site without holders. A node ID can be assigned twice if neither a
running node nor the operator's file knows the first assignment, so the handshake also compares the sender's name.

## What the tests found

Three to five TLS nodes with emulated delay, 16 ranges, 600 reads and 40 writes a second: each change took 2 to 8 s,
with no violation.

- A drain answered 5 of 301 writes with `UNCERTAIN`. The departing holder kept originating writes, and then discarded the
  log that would have told their outcome. It now forwards new writes, and keeps its copy until its own are answered: 0 of 270.
- The simulator crashed the leader in mid-change, after its last messages had reached only some voters. With five voter
  sites writes resumed in 300 of 300 seeds. With three they stopped in 196 of 300 until the crashed voter returned: the new
  voter counts towards the majority of four before it has recovered, and its recovery needs that majority. Adding it as a
  Raft learner first would close this window; that is not built.
- Moving the voter role while another voter was down did not finish, because a range keeps a working sixth voter until all
  are up. That is safe, but the progress gave no reason. It now names the voter. Replacing two dead voters of five during
  such a change, with two commands at once, completed it.
