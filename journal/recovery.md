# Recovery that trusts no single disk

## The problem

Three scripts on real processes lost acknowledged freezes or left sites stale at 35cd99b:

| Steps | Result | Cause |
|---|---|---|
| Restore one voter from before a move of the other four | 50 of 100 lost | The voter took its voter set from the restored log, and counted the former voters' empty answers |
| Run a voter on a spare host, then on its first host again | 42 of 100 lost | The first host's runtime counter still matched its disk |
| Wipe three voters, restart them | Every new freeze stale at all non-voters, for good | The new history reused indexes. A holder that was ahead took each new intent as resolved |

100,000 simulator seeds had missed all three, because the simulator kept one backup a node, never exceeded a minority, and had premises that
excluded power loss during a replacement and disks from before an epoch.

## Superseded disks

| Option | Verdict |
|---|---|
| Votes and acknowledgements carry generations, and the receiver discards those of superseded stores | Not built. etcd raft has counted a vote before a later one reveals that it was superseded, and grants would need the same filter. Three hot paths change |
| One generation for each node | Wrong, by argument. Ranges have different voters, so two hosts can each complete a recovery of one range with a number that is lower than the other's |
| One generation for each range, confirmed once at start | Chosen. No hot path changes. It costs a restarted voter one round trip, or up to 750 ms when no majority is running and someone is silent |

Two details came from failures:

- Two superseded voters and one lagging voter could confirm each other. An intact answer now counts only if no other answer knows a higher generation of it.
- "The answer already knew my proposal, so my disk is old" is false. A third voter can learn the proposal from another answer first. One of 3,000 seeds
  blocked after a plain power loss that way.

A voter with an empty disk has forgotten its generation. Proposing the wall clock's milliseconds saves it a rejected round; safety does not depend on that.

## Identity of a history

| Option | Verdict |
|---|---|
| An epoch with a random ID after every recovery of an unproven majority | Not built. Each power loss of all nodes would go through the epoch code, and a majority that returns to its former hosts starts no recovery at all |
| A hash chain over entries | Not built. It hashes every value at every node, and adds a field to every store update |
| A nonce in every term, and the ends of the last 32 terms in each copy | Chosen. It covers every way in which a history can fork. A term takes 4 or 5 bytes on the wire instead of 1 |

A probe entry at the leader was planned to prove conflicts. Adopting the holder's term does the same with no new mechanism.

## Resuming

This section describes 5fa2a26. `forced-recovery.md` says why both of its choices were replaced.

The released design let a declared majority elect a leader among logs of an older epoch. That needed an "unverified" state in 16 files. Now one node
begins the epoch alone, and ordinary membership changes add the voters, so a running voter never has an entry of another epoch. The price is time,
since each added voter waits out a candidacy.

A group of one must not acknowledge writes, or two interrupted runs of `recover` could each serve. The range therefore stays "forming" until a majority of the configured voters works.

Of two conflicting histories the one with the later roster change is kept. The first rule kept the higher epoch, and then the longer history. An
independent check (`promise-check.md`) showed that this discards the writes since a recovery when a node with an abandoned epoch returns. Epoch numbers from
the clock would avoid even the outage, but a term has only 14 bits for them.

## What a review found

Each has a scenario and a mutation.

- An answer carried its sender's newest proposal before that was durable. After a second power loss the others' memory of it proved a complete log old.
- An unanswered first round made a restored voter's own proposal hide the generation that superseded its disk.
- Backups of two nodes from when they were the whole cluster confirmed each other, and refused every later node. Such a connection attempt now blocks them.

One seed in about 60,000 then restored a node after all others of its backup had been replaced, so it refused every peer. A real node takes the
configuration of a newer `cluster.toml`, which the simulator lacked. A fetch from other nodes (c42b807) was removed when its test passed without it.

In another seed a spare host's proposal reached a voter after the node had returned to its first host. The node learned of it, and gave up its log, only when
another voter failed and the subscriptions were repeated. A higher generation is now reported at once.

Two more seeds had ranges that `recover` overlooked: a wiped voter reported no copy of a range that was moving away from it, and a restored machine
ran with a log that lacked the removal of the only other voter.

## What the widened simulator found

| Seeds until found | Fault |
|---|---|
| 700 | `recover` took a range as healthy because a follower had keys, though no node had the keys under the leader's log |
| 200 | A voter's Raft log and its own copy were of two histories, and nothing compared those two |
| 4,000 | A voter whose feed was ahead of its Raft log never vouched for a holder, which then had no lease with two voters down |
| 10,000 | A backup from when the cluster was one node served old data. No protocol can prevent that, and it is now a stated assumption |
