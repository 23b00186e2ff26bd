# Standby sites

## Problem

Nothing replaced a lost voter. In the simulator's world40, North America took two of five voters with it. When London failed ten minutes later, all 30 running sites stopped,
although each had a full copy.

## Design

[membership.md](../docs/membership.md#standby-sites) has the behavior. The alternatives below were argued, not built.

| Question | Chosen | Alternative, and its defect |
|---|---|---|
| Who decides | Every voter of the membership record's range, by compare-and-set | With one elected supervisor, its failure restarts the five minutes |
| What a move is | One new version, with no change in progress | As a change, it would block operators' commands, and a forgotten `node add` would block it. It is instead applied to both ends of such a change |
| What silence is | Most serving nodes of the candidate sites get no lease reply from a voter | An admin port can answer while the peer port is cut, and the reverse |
| What is silent | Any voting node of a site | If the whole site had to be, three dead machines at three sites would still stop ranges |
| Where a role can go | Only to sites that the operator's file names | With any site, `recover` would need to hear from nearly all 40 |
| Existing clusters | No standbys until `site set-standbys` | The documented voter site has eight nodes and a non-voter two. Only voters slow ordinary writes, so an unprepared one can be worse than none |
| The rank of the new version | That of its predecessor, plus at most a millisecond | With the current time, voters that were wrongly declared destroyed would outrank the recovery five minutes later |
| Flapping | The same delay in both directions, so a cycle takes ten minutes | An exponential delay needs replicated state, and a move costs less than the failure before it |

**The move of a silent voter needs no joint consensus.** It removes that voter first, once the standby has a log. With one of five down the live voters are 4 of 5, 4 of 4 and 5 of 5, and
with two down 3 of 5, 3 of 4 and 4 of 5. No step tolerates fewer failures than the first.

## What the existing rules needed

- **The site lease.** During a move, neither of its sites is a confirmer. With three voters, four other sites and one of each down, the cluster serves, but the new configuration would have stopped it,
  together with the record that could undo the move. The supervisor now counts the confirmers first. Evaluating the old and the new set separately would not help, because the new set has too few confirmers too if another voter is down.
- **`recover --absent`** meant that the operator's file has the current voters, which nobody can know now. Silent candidates that could be a majority must answer or be declared destroyed.
- **Fencing** counted one voter and half of the other sites. Standbys that have every vote need no other site, so the command now checks every voter set that the candidates allow.
  The cost is that a disaster which takes as many candidate sites as there are voters needs `--assume-powered-off`. Hence the default is one standby fewer than the voters.
- **The check before `--destroyed` removes nodes** at first trusted the file's voters if they answered. Replaced voters with empty disks, on the smaller side of a partition, thus removed
  all five serving voters, which stopped when the partition ended. That check now considers the candidates too, unless the copies that answer would know of a move.
- **Removed users.** Three replaced voters that are cut off together are a majority by their own configuration. `leasekv user` now reports `NOT in force` if it misses that many candidates after a move.
- **Changed addresses** were read only from a file of the node's own version, and a cluster that is down cannot update the file. A configuration now records the operator's last version.
  That did not suffice for a node that was down during an automatic move, as every voter is whose relocation exceeds the delay. The move outranked its address change, so the peers kept
  sending to the old address, and it never learned of the move, even after a restart. Such a node now fetches a candidate's configuration from the admin port, and applies the addresses to that.
  A higher rank for the address change would undo the move instead. Unlike the fetch in [absent-node-never-rejoins.md](bugs/absent-node-never-rejoins.md), this one accepts only automatic successors of the node's file.
- **`site promote`** of a voting standby reported success and changed nothing, so the site later lost its role. It now keeps the role.

## Results

[benchmarks.md](../docs/benchmarks.md#standby-sites) has the simulated times. With a delay of 15 s instead, one of three seeds had a read of 223 ms while the sites returned; its cause was not traced.

On real processes (world8 on three shared CPUs, 256 ranges, a delay of 4 s, one run each), no request at an untouched site failed in the fault suite's `standby` and `standby-cut`.
The slowest writes took 1,459 and 1,143 ms, and the slowest checks 113 and 116 ms. Both missed the suite's `read` and `idle` targets, with a check p99 of 17 and 12 ms.

With either new rule of `recover` removed, the simulator resumes a range beside the serving standbys: see the mutations `r8-standbys-may-be-absent` and `r12-standbys-not-fenced`.
