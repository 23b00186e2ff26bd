# Deterministic simulator

The parts about declarations describe commit 35cd99b. [recovery.md](recovery.md) has the restore and operator faults that replaced them.

## Problem
The engine was written in one piece, had no tests, and departs from the rules that an earlier one-range model had
checked: visibility is a log prefix, writes are deduplicated by sequence, silent holders stay in the roster, elections
use reports, and snapshots are deltas. Process-level fault tests cannot choose an interleaving or repeat one.

## Design
`internal/testing/sim` runs the production `replica.Engine` on one event queue. A seed chooses the cluster (1 to 5 voter sites,
up to 2 further sites, 1 or 2 nodes a site, 2 or 4 ranges), the timing, and a random subset of 23 fault kinds.

    go test ./internal/testing/sim                                                 # 60 seeds, the scenarios, 1,000 nodes
    go test ./internal/testing/sim -run TestSeeds -first-seed 7000 -seed-count 500
    go test ./internal/testing/sim -run TestSeeds -first-seed 7 -seed-count 1 -trace-events
    go test ./internal/testing/sim -run TestSeeds -seed-count 20000 -setting exceedsAssumptions:true
    go test ./internal/testing/sim -tags long -v -run TestMutations                # logs what detects each mutation

A seed costs about 0.13 s of CPU and completes about 350 commands. A change of the engine changes what a seed does, so
a case that must stay covered is a scripted scenario.

- **Probes.** After every call into an engine, and after every store update, the simulator reads every key there with
  `ReadLocal`. When any node first shows a new version, it reads at all nodes, paused ones too. A stale read therefore
  needs to be possible for one instant only. Most safety mutations are detected this way, and few by the client history.
- **History.** Porcupine checks each slot. Every write stores its own ID, so the stores tell which writes with an unknown
  outcome took effect, and in what order. Both facts go into the model, and no search has reached its timeout.
- **Commands.** A table of 48 forms specifies every command that has keys, and the model predicts each reply byte for
  byte. Deletions, changes of a deadline, `INCR` and `DECR` leave no ID, so at most three per slot may have an unknown
  outcome. Expiry was first an extra operation for each stored deadline. A past `PXAT` stores none, so the model is now
  nondeterministic: a key may expire at any time between its deadline and the moment at which every clock has passed it.
  `INCREX SATURATE` and `EXPIRE GT` and `LT` have unit tests only.
- **Snapshots** have 256 KiB chunks. In place of large values, a cursor inserts padding that `Apply` drops again.
- **Liveness.** After the faults every node must read locally and write, in 40% of the seeds with a minority of the voter
  sites down. Then ranges must become idle, or a corrupted copy must be repaired.
- **False declarations** (one seed in 10). A bare majority commits, all of it but one voter is rolled back, and the
  rolled-back disks are declared while that voter is down. All copies must become equal, and the usual checks then run on
  new keys. In about 6,000 such seeds, 1,001 slots lost acknowledged increments, so the fault does what it claims.
- **Wrong clocks** (one seed in 8, unscheduled writes). Groups of nodes step by up to an hour. Every check applies except
  the time of an expiry.
- **Wrong sources** within the assumptions, asymmetric paths and suspends: see [clock-witness.md](clock-witness.md).
- **Overload.** Bursts of 256 KiB commands fill the write windows and the admission queue, with 32 KiB or 128 KiB of memory
  in a third of the seeds. An idle node must have returned all of its memory budgets.

With 40 sites and 64 ranges, an idle node has at most 41 peers and sends at most 900 messages a second, with 3 nodes a
site and with 25.

Seeds 1 to 100,000 passed on commit 8d78ac6: 35.5 million successful commands, 1.5 million elections and 570,000
recoveries, in 19 minutes on 11 cores. The `long` tag (5,000 seeds and all mutations) takes 175 s on 12 cores.
They passed again on eabdbe2, with every command and the new election. That took three rounds. The first found the `GETEX` bug below, and
four seeds in which the simulator failed a voter while another had missed a declared epoch, which R6 does not tolerate and
the docs now say. A review rejected the first correction of the simulator, which avoided far more than that case. The second round found the lost log base.

## Bugs found
The first 600 seeds had 31 failures. Both stale reads needed a voter removal or a new epoch. The rates are rough: several
rest on one seed.

| Effect | Cause | About one seed in |
|---|---|---|
| Second log, stale reads | A removed voter deleted its Raft log before its store had the removal durably, and recovered into the old voter set | 8,000 |
| Stale read | After a Raft snapshot a cover named epoch 0, so the holder ignored that voter's intents but counted its grants | 2,000 |
| Pipelined writes reordered | A write overtook one that was forwarded to a peer that seemed to have failed | 90 |
| No answer in 4 s | A read that waited for the store had no timeout | 200 |
| Panic | A removed voter sent a record to itself without a stream | 1,200 |
| No lease, writes refused | The notice of a pending snapshot arrived after the snapshot | 50 |
| A move never ended | New holders knew only the configured voters, none of which had the range | 100 |
| No leader | A voter that was added again could not adopt a higher term | 1,500 |
| No leader | The other voters forgot that a removal was committed, and the removed voter had left | 2,500 |
| No leader | Endless split votes: a candidate's own report made a waiting voter campaign in the same term | 10,000 |
| No writes | A node dropped its copy before it learned that it had become a voter | 3,000 |
| No writes | A failed leadership transfer was repeated before any proposal could run | scenario |
| Range dead after `DeclareIntact` | Voters deleted their logs for an epoch that only a minority had entered; declared voters stopped each other in turn | 40 |
| Range dead after `DeclareIntact` | A new epoch fed nobody until it had a visible entry, which needed those voters | 8,000 |
| A recovery never ended | Logs were compacted faster than the recovering store synced | 3,000 |
| Wrong status | A voter with an empty disk reported no recovering range for one tick | 5,000 |
| No lease with one voter down | A declared voter had decided on the old epoch, and joined the new one without a cover | 20,000 |
| Pipelined writes reordered | A relay proposed a write and restarted, and its new process proposed the next one first | 1,500 |
| Writes refused for ever | The first fix of that: overlapping retries kept the oldest forward's sequence | 40,000 |
| Writes never sent to the leader | The cover after a Raft snapshot named the previous leader for the new term | 40,000 |
| A voter never caught up | The leader compacted faster than the follower accepted a Raft snapshot | 40,000 |
| A move never ended | The first fix of that: a deferred compaction was not repeated | 41st seed |
| No lease at any holder | The only voter of a new epoch told the holders of it and lost its disk | 40,000 |
| Range dead after `DeclareIntact` | A voter opened an epoch before it had the keys, and the old epoch stopped feeding it | 20,000 |
| Range dead after `DeclareIntact` | A voter that had missed an epoch, and that nobody could feed, could not be declared | review |
| Range dead after a false declaration | A survivor fed its lost entries to every voter, which then elected a shorter log | 5,000 |
| Two histories after a false declaration | Raft acknowledges its commit index without comparing the entries below it | review |
| Needless snapshot | A digest from the lost history was compared with the new one | 60,000 |
| Possible stale read | A holder that had just resubscribed acknowledged an intent without the earlier ones | review |
| A deadline took effect early | `GETEX` wrote nothing at its scheduled time, since the deadline was the stored one, and so lost its schedule | 100,000 |
| `PTTL` above the requested duration | The first fix of that returned the reply for the current time | review |
| A recovery never ended, and released entries early | It had decided on a log base that a false declaration then lost | 100,000 |

The first design for lost entries discarded every copy with an interrupted snapshot. In one seed that was every copy of
the new epoch, so such a voter now does not campaign, which leaves one clean copy at the leader.

Declaring a disk that predates an earlier epoch gave two logs with equal positions in 10 of about 1,500 seeds. Epoch numbers
from the wall clock would prevent it, but voters would then open competing epochs after a truthful declaration too, which
is the common case. The simulator avoids that declaration. Its first test for it overlooked a new voter's recovery, and one
seed produced the same two logs. The present test is wider than it needs to be: no false declaration is made while any
range moves, so that combination is not covered.

## Mutations
At commit 35cd99b the table had 70 mutations, applied with `go test -overlay`. In its first form, 300 random seeds missed 19 of the 61 that
compiled, among them nearly all of rule R6 and every restriction of rule R2: each needs four or five faults in order. Scripts detect
15 of those. The scripts for late votes took five attempts, because a leader that loses sight of three voters hands the
range over, which ends the old term too early; one of those attempts exposed the repeated transfer.

Four mutations survived 300 seeds and were first dropped as second lines of defence. Two of those arguments were wrong:

- *A recovered voter does not vote for itself.* It need not have an entry of the term: the winner may have crashed before it
  stored one. A delayed request to campaign then gives the term a second leader (`lost-vote-is-requested-again`).
- *A Raft snapshot is accepted before the keys are durable.* Voters without keys count as up to date, the voters with the
  keys are removed, and one failure stops the range (`raft-snapshot-without-keys`).

The other two rules are redundant for safety, and stay as slack:

- *A membership change waits for the release of the previous one.* Raft needs only its commit. Entries are released in
  order, each against the membership before it. So when an entry is released, every holder with a lease knows all earlier
  changes, as entries or as intents, and R2 applies all of those restrictions together. The wait only keeps their
  intersection large enough for a lease.
- *A new cover follows a Raft snapshot.* The snapshot's index is visible at the leader, so the skipped entries were released
  without the gap. Each holder of their roster had acknowledged them, or every majority of its grants includes a voter that
  announced them, or that covers from a later base. Neither depends on this voter, and later members have them in their
  logs. An acknowledgement across the gap can only release them a second time.

## Not covered
Scheduled writes with wrong clocks at most voters, data races, disk errors, the real transport and stores, and time limits
on failover. The simulator avoids two states in which rule R6 waits by design: a
power loss while a dead voter is being replaced, and a voter that stays down during a recovery or a voter change. It
builds each configuration with `topology.NewCluster`.
