# The simulator's copy check blamed a voter for a corrupt copy

**Found by** the simulator, with seed 928338.

**Symptom.** `too-few-copies`: of three voters, only voter 1 could rebuild index 15 of a range.

**Cause.** The check was wrong. The simulator had corrupted the copy of voter 2. Voters 1 and 2 committed index 15, which voter 3 had not yet synced, and voter 2 then discarded its copy because its digest at index 14 differed.
That copy could not have given the right state since the corruption, so the discard lost nothing. The check counted a lost disk as a tolerated failure, but not a corrupt one.

**Fix.** A discarded corrupt copy counts as a failed disk, but only for the entries that its voter had at the discard.

**The check was also too weak,** as a later review (by a model) showed. It ran only when a store was cleared or changed its metadata, and never after a voter change or a recovery. It compared indexes without terms,
excused a corrupt copy until its repair, and excused a disk that a script had replaced for ever. It now runs at each newly applied entry, log write and crash, with the voters of that entry, unless the run has exceeded the assumptions on disks.

| Removed guard | Scenario | Former check | Now |
|---|---|---|---|
| A voter applies its own log in place of a snapshot | `restarted-voter-is-offered-whole-snapshot` | Detects it | Detects it |
| A voter without a copy takes no appends | `voter-without-copy-gets-appends` | Passes | Detects it |
| A restart remembers that the copy was given up | `restarted-voter-without-copy-gets-appends` | Passes | Detects it |

The three are mutations of `TestMutations`. 400 random seeds detected none of them, since a voter must replace its copy just while another one lags.

**Tests.** `TestClearingSecondCopyIsViolation`, `TestDiscardOfCorruptCopyBesideLaggingVoterIsNoViolation`.

**Cost.** None in the product. The simulator's time for the more frequent check is not measured.
