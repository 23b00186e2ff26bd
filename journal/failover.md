# The time of a failover

**Problem.** In 30 minutes of random faults, 25 of 193 episodes with a voter fault had a write above the promised 2,001 ms at an
untouched site, and 131 writes failed. The logs of real processes suggested causes, but could not separate the protocol from a busy
machine, and one run took ten minutes.

**Method.** `TestFailoverTime` runs the engine in the simulator with the round trips of world8 or world40, 32 ranges and the fault
suite's kinds of episode. It charges nothing for CPU, and an outlier replays from its seed with every role and source change. It
reproduced every open pattern at once. Each row is a new draw of 300 to 600 episodes on world8, since a change shifts all timing.

| Step | Over their target | Slowest write, 1 and 2 voter sites (p90; maximum) | Episodes with failed writes |
|---|---|---|---|
| Before | 36 of 300 | 1,536; 3,841 and 2,166; 3,841 | 11 |
| Feed window and completeness; late voters count as failed | 36 of 450 | 1,615; 1,932 and 1,925; 2,918 | 3 |
| Deferred appends, terms by rank, shorter waits for better candidates | 10 of 450 | 1,357; 1,821 and 1,692; 2,746 | 0 |
| A voter with a longer log campaigns at once; joining a majority of reports | 18 of 600 | 1,393; 1,810 and 1,724; 2,099 | 0 |
| The old leader is no better candidate; a prior round trip after a restart | 3 of 600 | 1,306; 1,631 and 1,658; 1,959 | 0 |

The third row also lengthened the pause between episodes, because a site still refuses writes of a key for 3.8 s after `UNCERTAIN`.

## Causes

| Symptom | Cause | Change |
|---|---|---|
| 3.8 s and failed writes after a voter returned | Its neighbours followed it while it was behind. It fed other ranges, so each stalled range waited 2 or 6 s, and then needed a snapshot. The voter itself waited as long on its own Raft log | The feed says until when it is complete. A voter that is catching up gets no new followers |
| A voter with 800 ms more delay kept leading | Its replies kept arriving, and it noticed the delay only when its 8 s minimum rose | A late voter counts as failed, if the timely ones are a majority |
| 1.7 s after a cut of 200 ms | An append of the old leader arrived between a voter's report and the vote request, so the candidate lost, and all waited 500 ms | Reporting voters defer appends |
| 2.9 s with three voters left | Split votes, twice | Candidates skip terms by rank |
| 2.5 s with a half-connected leader | Its one follower had the longest log and did not report | That follower joins the reports, and a candidate that cannot win without it passes the candidacy on |
| 2.6 s with a stalled disk | The transfer's target had just crashed, and the retry waited a second | Retry when the target fails |
| 2.6 s after a cut of 6 ms | A lost proposal was resent after a lease period | Resend after two round trips unless the leader reports a queue |

## What failed

- **Lateness against each peer's own round trip.** A voter with 200 ms more delay then failed over again and again, which cost
  1.75 s where waiting costs 1.0. The limit is now the longest round trip that leases allow.
- **Deferring appends without a limit.** A removed voter's reports kept a follower deferring for ever, which a safety seed found.
  The deferral now lasts at most a third of the time.
- **Handing over the leaderships as soon as a leader loses its majority.** The transfer unseated the successor that the others had
  just elected. It now waits half a lease period.
- **Letting a voter campaign when it rejects a candidate that seems to need it.** A half-connected voter misjudges that, and
  unseated the winner. The candidate decides instead, which costs one more message delay.
- **Letting a new leader campaign again when a late candidate unseats it.** A winner's log is always the longer one, so two
  voters unseated each other for ever: in 41 of 819 ranges at the start of 200 machines, and in 24 of 400 random topologies without
  jitter. The timing test has two fixed topologies, and the safety seeds have jitter, so both missed it. The rule is gone, the
  election timeout has jitter again and doubles while elections fail, and `TestElectionsEndOnRandomTopologies` holds that.
- **Dropping the lead's margin of half a flush interval** (18136a1, reverted). Write p50 fell from 467-487 to 463-467 ms, but
  `TestFailoverTime` then had a write of 2,138 ms. The revert probably only shifts the timing: with the margin, a seed outside
  the test's 200 had 2,197 ms.
- **Ignoring a failed voter's term without rerunning the mutations** (3dcb090). The late vote request of `delayLostVote` was then
  ignored too, so two mutations of R6 went undetected. The scenario now cuts every channel from the leader to that voter.
- **Blaming the deaf voter for looking live again.** That guess from the logs was wrong; its case was the first row above.

Not built: sending votes with the reports, as Viewstamped Replication does, would save one message delay of up to 130 ms. Rule R6
bounds a vote's effect by the candidate's clock, which has not started by then.
