# A write at an untouched site failed during an election

**Found by** `TestFaultDuringElection`, seed 41 at `fe4a557`. None of 400 further seeds had it.

**Symptom.** The leader restarted while its successor was slow. A write of a third node got `TRYAGAIN` after 0.8 s, with 3 s of its deadline left.

**Cause.** The restarted leader copied the write to the candidate before it had a sample of that node's clock. A deadline that cannot be converted counted as past, so the new leader refused the copy.
A refusal lets the origin's next write pass. That one was relayed with a valid deadline, and arrived before the origin resent the first.

**Fix.** A voter drops a proposal whose deadline refers to another process, or to a time before its resume. The successors then wait for the resent copy, as after a lost message.
Holding the copy at the sender would not cover a receiver that restarts or resumes while the copy is in transit.

**Test.** The scenarios `restarted-leader-relays-without-clock-reference` and `proposal-reaches-resumed-leader`. The seed passes at `fe4a557` with the fix.

**Cost.** A write in transit to a leader that is suspended and stays leader waits for the resend timeout. It used to fail at once.

**Still open.** After the fix, no write failed in the same 400 seeds, but two had a write above the promised 2.001 s: 2.104 s and 2.277 s. In both, one voter was 200 ms slower while another restarted.
In the one that was traced, the range's leadership moved to the slow voter during that write.
