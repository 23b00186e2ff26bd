# Forced recovery in two phases

## The problem

Scripts on real processes gave these results at 5fa2a26:

| Steps | Result | Cause |
|---|---|---|
| Cut off the source during `recover`, and run it again | Frozen cards read as active there | The epoch's only voter confirmed its own reads |
| Recover with three voters, wipe one, recover on the other side | Both sides served | The first epoch had three voters, so two were a majority |
| Two runs at once; or upgrade, go back and upgrade again | 100 of 100, and 500 of 500 freezes lost | The abandoned history had the later timestamp |
| Recover with three voters, lose one, start the other two | They never voted | Growth needed a working majority of the larger set |
| An edge node returns with an abandoned epoch | Every range stopped | Epoch numbers were compared without their origin |

100,000 seeds had missed these. The simulator called the coordinator's steps itself, one run at a time, and injected faults only in its sleeps. After any
plan that might lose writes it suspended all checks until the faults had ended, so a split epoch was invisible. Partitions lasted at most three
lease periods, less than one run.

## Starting the voters

| Option | Verdict |
|---|---|
| Guard reads in the forming state (1df4174) | Fixes the first row only. Removed with that state |
| The command carries the log to each voter | Not built. A range is up to 1 GB, and the feed already sends deltas and snapshots |
| One node stores the initial state with all voters in it, and the acceptors fetch it | Chosen. A source that is no voter is recorded as a removed voter, which already feeds without voting |

An acceptor skips R6, so it must not have voted in the epoch before. The accepted ballot is therefore kept in memory only, as in `bootstrap`. If too many acceptors
restart before they install, the range stays blocked and needs another run.

Three additions came from working through the cases:

- With "the rest join by R6" alone, the fourth row still fails: two running voters and two without a log need the fifth. An intact log of the earlier epoch
  proves that the node has not voted in this one, so it joins as intact. That is wrong for an acceptor on a former host, so the epoch records its acceptors.
- A wiped acceptor has generation 0, and any voter that remembers a higher one would mark its new log as lost. The run gives all acceptors one new generation.
- Two runs with different configurations can have disjoint majorities, if the only common voter has the fence and not the state. A fence therefore stores its voters.

## Choosing a history

"The majority of the voters" alone is wrong when all voters are restored from a backup of an abandoned history: they have it, and have not served it since. The other
history is then at more nodes, so that case asks for `--keep`. "The highest epoch" alone, as in Paxos, is wrong once the voter that two majorities share has lost its disk.

The first version let an epoch at one voter override a majority. That discards the latest writes if the majority was restored from snapshots of running machines and has served since. Nothing
on the disks tells that case from a majority that has not, so it also asks for `--keep`.

## Abandoned epochs

| Option | Verdict |
|---|---|
| Never stop for a non-voter after a recovery | Not built. It ends the detection of later rollbacks for good |
| Skip a random number of epochs | Not built. 14 bits make collisions likely, and a higher abandoned number remains |
| The serving voters move above the abandoned number | Not built. Every holder would lose its lease |
| Each copy lists its ballots, and a lease decides between divergent lists | Chosen. One byte in each subscription until the first recovery |

The first version left the ballot out of covers. A returning voter's watermark then reached the others, whose feeds lagged for ever. A scenario found it. 375 disaster seeds did not, because
their absent node always restarted; now it may also stay running behind a partition.

## A silent node

Each poll waited 5 s for it, and the steps counted polls. They now count time, and a node that has timed out gets a fifth of the timeout. With one stopped non-voter, a report and a
recovery took 28 s until service, against 15 s with that node killed, in one run on a shared machine. 5fa2a26 was reported at 108 against 18 s.

## The upgrade from format 1

Its restart counter has no boot ID, so every upgrade counted as a reboot and needed all five voters. The counter now counts if it equals the log's batch number and the file was modified
after the boot.

## The simulator

The coordinator runs as a coroutine, so runs overlap each other and the faults, and a run can end between two requests. Every eighth seed blocks a range repeatedly under lasting
partitions. Its checks restart on new keys at each loss of a disk and are never suspended, so any later write must survive every recovery.

| Mutation | Result |
|---|---|
| The highest position wins | A lost write or a history that is not linearizable in 33 of 125 such seeds |
| Only the acceptors are voters | No wrong answer in 125 seeds with independent partitions. With consecutive majorities that share few voters, a stale read in the 16th |

The seeds found two outages in the new code:

- A holder that crashed during a delta from the new epoch reported that epoch, so no voter announced it, and the holder ignored every cover.
- Two voters ran in divergent epochs with one number, and `recover` counted them as a running majority.

Two of 3,000 disaster seeds reported a stale read that no client could see. The checker took every stored write as visible, but a source stores its uncommitted entries before a majority
has installed them, and a later run may omit that source. Such writes now count from the epoch's first committed entry. Reads still count at once.

## What an independent check found

- `--if-lossless` lost 157 keys. A voter had returned to a former host and had reached no peer yet, so it reported an intact log. The run now compares the generations of all reports, as R6 does.
- One voter's epoch overrode seven restored nodes that had served since, and the report called that free of loss. It now asks for `--keep`, and counts those entries.
- A run that started within 0.5 s of the failure took the last leases as service, and exited with status 0. It now first waits for the longest grant. A scenario had met this earlier, and
  was given a delay instead of being taken as a finding.
- An acceptor returned to its former host, and restarted the old epoch with two voters and two of three non-voter sites that had missed the fence: 97 keys were stale. The quorums of `recover` and R6
  did not intersect. With a silent voter, `recover` now needs half of the non-voter sites. The price is that three voters with fewer sites than that need `--destroyed`.
- One lost fence request to the only current copy made the run resume from a backup and overwrite that copy. A run now remembers the last report of each node.

## Clusters without non-voter sites

Such a cluster has no witness to fence. An acceptor on a spare host can return to its first host, and restart the old epoch with a voter that the run missed.

| Option | Verdict |
|---|---|
| With a silent voter, refuse if another has no log | The first version. A copied disk is unproven, as after a reboot, so the scenario `silent-voter-joins-original-of-copied-disk` still restarted the old epoch |
| Store a host ID with the log, to distinguish a copy from a reboot | Not built. Cloned machines share their IDs |
| R6 needs every voter when no majority runs | Not built. With one of three voters down, any restart of a process would need the operator |
| `recover` needs every voter, or `--destroyed` | Chosen. It affects only ranges that already need the operator. The cost is that `--if-lossless` does not resume a rebooted majority with one dead voter |

## Seeds with rule R9

Five of 12,400 stayed unavailable, and `recover` saw no blockage. It had no part in them: a majority had decided by R6 and waited to store its Raft base, which needed the promises of those same voters.
An entry up to the Raft base now needs none, since some node has shown it. A sixth seed was a checker error: `WATCH` correctly found a key absent at an index of a history that was then lost, and
the checker looked that index up in the surviving one.

## A term that one process used twice

One of 35,000 seeds (24,987, at 995aeb5) logged two entries at one position. Two voters were restored to before a recovery, and a second
recovery began another epoch with the same number. The third voter never restarted, so it kept its nonce, and later campaigned for a term
that it had led in the abandoned epoch. A copy from that epoch could then have passed for a prefix of the new history.
`TermAllocator` changes the nonce whenever the term has fallen. A random nonce for each campaign would also do, but the simulator could then
no longer force equal nonces.
