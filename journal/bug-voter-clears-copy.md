# A voter cleared its intact copy for a snapshot

**Found by.** An independent tester (a model) of storage.

**How it showed.** One of three voters missed 1,000 freezes. A second restarted and took a whole snapshot from the third, which then lost its disk. All freezes were lost.

**Cause.** During rule R6 a voter follows another one, and it cleared its copy for any whole snapshot. Its compacted Raft log still counted as intact.

**Fix.** A snapshot's position is committed, so a voter whose own Raft log has it applies that log instead. Otherwise a majority has committed the position without this voter, and has every earlier write.
For that to hold, a voter without a usable copy takes no appends.

**Test.** `TestVoterKeepsCopyThatItsLogContinues` and `TestVoterWithoutCopyAcknowledgesNoEntry`.

**Cost.** A voter that copies a range does not count for its majority. With three voters and another one down, writes to that range wait for the copy.
