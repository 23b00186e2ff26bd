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

## The gap between the simulator and real processes

With those changes, real processes on world40 were still 200 to 500 ms slower than the simulator, and 13 of 198 episodes missed the
promise. "No CPU cost" was the assumed reason, and mostly wrong. A build that logged each slow write with the events of its range, and the
engine's busy time for each 100 ms, showed these causes. The figures are from single writes in those logs.

| Symptom | Cause | Change |
|---|---|---|
| 210 to 360 ms from an election to the proposal; "singapore is slow" | Singapore led the hot range. Its 250 waiting writes met the successor's resting rate of 600 a second. The simulator's load was too light for that | They skip admission |
| A lead of 610 to 750 ms after the election | Earlier faults had raised the estimates | The lead of those writes shrinks to fit 1.25 s |
| Detection after 410 ms instead of 200 | A false alarm within 10 s had doubled the timeout | The next row |
| False alarms and elections between healthy voters when others returned | 12,800 roster changes a second, at about 250 µs each, saturated every engine for a second. A connection then got one message through for each turn of the lock | 24 a tick and leader at 40 sites, and 6 transfers |
| Up to 50 ms | A timeout was noticed at the next tick | The tick comes at the timeout |
| 468 ms from proposal to commit, instead of 210 | The only other majority member lacked one entry, and rejected the first append | The leader starts from the reported positions |
| 260 ms from a transfer's election to its first proposal | The old leader relayed its writes only once it knew the winner | It sends copies with its vote |

A second search ran only episodes with two voter faults that start within 750 ms (now `TestFaultDuringElection`), 1,800 to a row:

| Step | Over 1,850 ms | Over the promise, from the last fault | Slowest write |
|---|---|---|---|
| The table above, and a stalled voter no longer counts as a supporter of the leader | 23 | 5 | 3,237 ms |
| Stalled and isolated voters are told apart from impaired ones, and stay out of elections | 4 | 0 | 2,054 ms |
| A candidacy is passed on when a supporter fails; an ignored vote request is kept (3,600 episodes) | 7 | 1 | 2,148 ms |
| A candidate that passes on discards its votes; a slowed voter ranks last (3,600) | 11 | 0 | 2,036 ms |
| A reconnected voter waits a round trip; origins bypass an isolated leader (3,600) | 7 | 0 | 2,059 ms |

The worst cases had a half-connected voter whose majority included a stalled one. Each side thought that an election was under way, and the
timeouts doubled. The last rows differ by less than the noise; each change removed the case that it was made for.
On real processes, a crash of two voter sites fell from 1,727-1,811 ms to 1,191-1,245 ms, and that of one from 1,196-1,223 to 1,129-1,159
(three alternating runs, all changes together).

A review found two livelocks in these changes, and 100,000 seeds an older one; `availabilityScenarios` holds all three. The first fix of the
older one made the voter recover, which needs a majority without it, and the next 100,000 seeds failed on that.

**False alarms within the last majority.** With 4,096 ranges, 2 of 12 failures of two voter sites had a write of 2,204 or 2,495 ms. In the logs of the
first, the other three voters timed out on each other during the elections. A voter without which no majority remains now gets 500 ms instead of 200, for
one lease period. With two pauses of 220 ms in the simulator, the median of 25 cases fell from 1,843 to 1,340 ms, and the maximum from 2,188 to 2,078.
Six episodes on real processes then took at most 1,543 ms, which is too few to show that the outliers are gone.

**Writes after a lost forward.** A site that had flapped failed 7 to 12 writes in the next episode: one forward timed out, and for 3.8 s
every other path was closed to its key. The range now keeps that path meanwhile. The first version renewed the pin at each timeout, so a path
that dropped only requests was never left. A second timeout now ends it. That case costs 9.4 s without a write at that node, against 5.5 s before.

Considered and not built:
- **One queue for all incoming messages**, so that a saturated engine knows how late it reads them. Leases would then wait behind bulk data.
- **A central voter as the successor.** By calculation it saves up to 150 ms, but takes all of the failed voter's ranges, which must then move again.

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
- **Reverting a shorter lead because `TestFailoverTime` then had a write of 2,138 ms.** The revert only shifted the timing, and cost the write
  p50 its target (467-487 ms against 463-467). The lead is shorter again.
- **Ignoring a failed voter's term without rerunning the mutations** (3dcb090). The late vote request of `delayLostVote` was then
  ignored too, so two mutations of R6 went undetected. The scenario now cuts every channel from the leader to that voter.
- **Blaming the deaf voter for looking live again.** That guess from the logs was wrong; its case was the first row above.

Not built: sending votes with the reports, as Viewstamped Replication does, would save one message delay of up to 130 ms. Rule R6
bounds a vote's effect by the candidate's clock, which has not started by then.

## A flapping voter during an election

In one of 600 simulated episodes a write took 2,210 ms: a voter with a shorter log campaigned on the report of a flapping one, and waited for its doubled
silence timeout. Passing the candidacy on without that wait gave 2,102 ms in the same episode, and also ignoring that report gave 1,892 ms.

## One state machine

**Problem.** Seven places assigned the election's deadline, and four rules read the overload flag. With 16,384 ranges and eight nodes on 3 or 4 shared CPUs,
no range had a leader after 40,000 to 52,000 elections. Over half of the engine's time went to evaluating reports, so every vote arrived after its candidacy.

| Change | Elections for each range | Ready after |
|---|---|---|
| A window of 256 elections on a busy node, and otherwise 2,048; one pass over the voters for each evaluation | 2.4 | 23 s on 4 CPUs |
| The window grows gradually; idle ranges defer four times as long; the first election ignores health | 1.2 | 26 s on 3 CPUs |

In the simulator, with 4,096 ranges, starting none during a backlog then took the elections from 2.3 to 1.8 a range, and the start from over 30 s to 20.
The window first also shrank while other processes kept the CPUs busy: 4,096 ranges then took 4 to 12 s, against 5 s with the old storm. Now only the node's own backlog closes it.
Letting it grow again at once gave 3.0 elections a range in the simulator, and waiting a second 1.5. Real processes then needed 1.1, and 24 s for 16,384 ranges on 3 CPUs.
Three saturated voters had no election in the last 10 s of any of three runs of the write benchmark.

**The tail.** Each row draws episodes of two voter faults within 900 ms on world8, from a new cluster. The promise counts from the last fault.

| Version | Episodes | Slowest write: p50; p99; maximum | From the last fault: p99; maximum |
|---|---|---|---|
| Before | 1,500 | 1,267; 1,797; 2,918 | 1,601; 2,835 |
| The machine, without the rules for kept vote requests and for reconnected, delayed and flapping voters | 1,305 | 1,268; 1,845; 2,209 | 1,626; 2,061 |
| A reconnected voter defers again; an overdue vote counts as lost; a failed winner ends the wait | 1,261 | 1,272; 1,862; 2,151 | 1,626; 2,084 |
| The higher term of any voter that returned in the last second is ignored | 1,017 | 1,267; 1,819; 2,490 | 1,640; 2,065 |
| Only of one that returned during the term; a delayed voter ranks last again; no deferral to a voter that needs an isolated one | 1,500 | 1,268; 1,825; 2,118 | 1,615; 1,918 |

The percentiles did not move; each change removed the episode that it was made for. In the one of 2,835 ms, the same voter lost three candidacies in a row, probably because it passed
each to the isolated old leader. Deleting the rules for reconnected and delayed voters was wrong, and both now have tests. The kept vote request and
the memory of false alarms stay deleted. Ignoring terms broadly failed: it also ignored legitimate transfers, and the voters split between two terms.

With one voter fault and no other, the slowest write of 186 episodes took 1,452 ms. With further faults at non-voters, 13 of 414 exceeded 1.5 s, up to 1,694 ms; before, 5 of 288 did.

**What is left.** In the slowest episodes a half-connected voter's acknowledgements reach only the new leader. The other voters learn of each release from its watermark,
so the first release takes 580 ms instead of 300. Relaying those acknowledgements would change rule R3, and was not tried.
