# Four logs of five, and restores that no node can detect

**Problem.** Two rules erred in opposite directions. `recover --if-lossless` trusted three logs of five, so one disk snapshot among them lost writes. R6 needed all five voters after a reboot,
so one absent voter and two reboots stopped a range until an operator acted.

A write is at three voters. Any 3 + k logs include k + 1 of those, and so tolerate k undetected restores. Both rules now use k = 1: four of five, or three of three (`GetLogQuorum`).

| Option | Verdict |
|---|---|
| Three logs, always | One restored disk loses writes, with only a minority at fault. Kept as `--assume-no-restore` |
| Four logs for process restarts too | Two failed voters and any restart would stop the range |
| Five logs, as before | Tolerates two restores, but no absent voter |
| More checks of inodes | A snapshot of a disk keeps them all |
| A registry outside the cluster | It misses the writes since its last update, and its outage needs an override |

## What counting alone would have broken

- **The missing voter may lead.** Voter 2 acknowledges an entry to voter 1, and is restored. Voters 3 to 5 answer it without that entry. If voter 3 then accepts the entry, voter 1 commits it with the forgotten
  acknowledgement, and voters 2, 4 and 5 can overwrite it. So the four first store a term above every term of their first round, and only answers from that term count (`r6-log-quorum-keeps-term`).
  That is skipped beside a running majority, where a late answer of the leader would otherwise cause an election.
- **Copied directories** answer as unproven once every holder has reported, although they are known to be suspect. They do not take the higher term, and so do not count (`r6-copied-log-in-quorum`).
  Recovering voters of `b1d367f` do not take it either, so they wait as before.

**Gain.** In the simulator, writes resume within three lease periods of the reboots, instead of never.

**Cost.** Two undetected restores and a third, absent voter can now lose writes that half of the non-voter sites lack too. In 43 of 3,000 random seeds the test's set-up relied on the old rule:
those that were traced restored every other node from a snapshot while one voter was absent, and expected to need `recover`. They now declare one of the restores, and a scenario keeps the undeclared case.
They also exposed [a loss in the change to a later epoch](staged-snapshots.md#the-other-ways-to-give-up-a-copy).

## What no system can fix

Let R be the restored voters, and S the reachable nodes that lack a write W as well.

1. R's disks are saved at time t. R and the remaining voters commit W. Those others become unreachable, and R starts on the saved disks.
2. R loses power at t, and nobody sends W. The others become unreachable, and R starts on its own disks.

R and S have the same bytes, clocks and messages in both. A snapshot of the running machine includes the runtime directory, and equals a process crash in the same way. Whatever serves in the second execution
serves old data in the first. Only a refusal to serve without every voter avoids that for a minority, and gives up fault tolerance. If R has all nodes that know W, or was the whole cluster at t, not even that helps.

The operator does know, so `serve --restored` says it. With three real voters and an ext4 image from before 200 freezes, the restored voter returned 200 old values without the flag.
With it, the range answered `CLUSTERDOWN`, also after a further restart, and had the freezes once the third voter was back (one run each).

| Assumption that is broken | Test |
|---|---|
| A snapshot of a running machine is declared | `TestSnapshotOfAVoterMachineMustBeDeclared` |
| The restore of several voters is declared | `TestRestoreOfSeveralVotersMustBeDeclared`, `TestRestoreOfFormerSoleVoterMustBeDeclared` |
| `--assume-no-restore` is true | `TestFalseAssumptionOfNoRestoreLosesWrites` |

The same two executions are why two rebooted voters of three still wait for the third (`TestTwoRebootedVotersOfThreeWaitForTheThird`).

## One reboot beside two running voters

An independent tester (a model) cut off two voters of five, and rebooted a third. The five connected sites of seven refused all 150 writes until the partition ended.
It proposed that the rebooted log count as intact if the two running voters and most non-voter sites report nothing beyond it. That rule loses writes. Let voter 1 be the one that starts:

| Execution | From time t | Then |
|---|---|---|
| Reboot | Voter 1 has no power, and 4 and 5 are cut off | Voter 1 starts on its disk, and reaches 2, 3 and every non-voter |
| Restore | The disk of voter 1 is saved. Voters 1, 4 and 5 are cut off together. They are a majority, so they must acknowledge a write W once the others' leases have expired | Voter 1 starts on the saved disk, and reaches the same nodes |

Those nodes hear nothing from 1, 4 or 5 between t and the start, and voter 1 has the same bytes. So any rule that serves after the reboot also serves without W after the restore, although only one disk was at fault.
The argument needs the silence to last longer than a failover, which is at most `lease_period`. A shorter one would leave a witness: a holder whose lease never lapsed has the intent of every visible write. A machine takes longer to reboot.

| Way out | Why it was not taken |
|---|---|
| Trust every disk that starts without `--restored` | One forgotten flag would lose writes. `recover --if-lossless --assume-no-restore` makes that statement when it is needed |
| A stopping voter tells the others where its log ends, and asks one of them before it votes again | Its process could then no longer restart beside the other two voters. It does not cover a power loss |

The scenarios `rebooted-voter-meets-two-running-voters` and `restored-voter-meets-two-running-voters` are the two executions. With the proposed rule (the mutation `r6-sites-replace-fourth-log`), the second serves without W.
