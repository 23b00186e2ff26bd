# A voter cleared its intact copy for a snapshot

**Found by.** An independent tester (a model) of storage.

**How it showed.** One of three voters missed 1,000 freezes. A second restarted and took a whole snapshot from the third, which then lost its disk. All freezes were lost.

**Cause.** During rule R6 a voter follows another one, and it cleared its copy for any whole snapshot. Its compacted Raft log still counted as intact.

**Fix.** A snapshot's position is committed, so a voter whose own Raft log has it applies that log instead. Otherwise a majority has committed the position without this voter, and has every earlier write.
For that to hold, a voter that has given up its copy takes no appends.
At first that also applied to a voter that had lost its store. A second tester (a model) showed that reads then failed while another voter was down. Such a voter is a failed disk already, so it takes appends again, up to an eighth of its memory.
A voter that merely restarted during its snapshot then passed for a failed disk, and its acknowledgements could let a second one clear its copy. The cleared range now keeps a marker as its metadata, which earlier releases ignore.
A paused voter that discards its copy clears it ahead of its queued batches. That earlier `Clear` lacked the marker, which a later review (by a model) found.

**Test.** `TestVoterKeepsCopyThatItsLogContinues`, `TestVoterThatClearedItsCopyAcknowledgesNoEntry`, `TestVoterThatRestartsDuringSnapshotAcknowledgesNoEntry`, `TestVoterThatRestartsDuringDiscardAcknowledgesNoEntry`, `TestVoterThatLostItsStoreTakesBoundedAppends` and the simulator's check `too-few-copies`.

**Cost.** A voter that replaces its copy, or has reached that bound, does not count for the majority. With three voters and another one down, reads and writes of that range wait for the copy.
