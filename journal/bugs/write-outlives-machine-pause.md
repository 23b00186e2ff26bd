# A write outlived its deadline after a machine pause

**Symptom.** A write at a node whose clocks stopped overwrote one that began after its timeout. Deadlines are in the node's elapsed time, so the pause prolonged them. The `paused-write-*`
scenarios showed it, and so did real processes (`TestClientDeadlineDoesNotOutlastMachinePause`).

**A misleading first try.** With the Go client and a stopped process, 16 of 16 late writes had no effect. Probably their first copy used a sample of the leader's clock from before the pause, and was refused.
The bug needs a lost first copy, or bytes that arrive after the resume. Both are likely in a real pause, in which the guest's kernel receives nothing.

| Part of the fix | Why |
|---|---|
| A write from before a resume gets no further deadline, and queued proposals expire | The length of the pause is unknown |
| The pause detector continues on the next stream to the same process | Voters close the stream of a silent node, so the longest pauses were never detected |
| A first sample of a peer's clock is used only after another peer has answered | It would convert the deadline as if there had been no pause |
| An admitted proposal that waits, for any reason, blocks its slot | Before the leader detects the pause, a later write could overtake it |
| A connection that sampled the clock with `CLIENT DEADLINE` before the resume is refused, and closed | A delayed deadline looks like a new one |

Letting the receiver of a forward subtract the sender's lag in wall time failed seed 48: after a clock step, it refused every write.
Advancing the elapsed clock by the pause would need no such rules, but its length is known only within a round trip, and other nodes would take the jump for a pause of their own. It was not built.

**Cost.** After any resume, writes in progress can get `TRYAGAIN` or `UNCERTAIN`, and so do those whose deadline is within 3.8 s of it.

**A second round** found that the check of a first sample passed whenever no peer could make it, and covered only forwards. Four scenarios lost a write:

| Scenario `paused-write-*` | Cause |
|---|---|
| `reaches-only-holder` | No peer with an earlier sample answered |
| `outlasts-voters` | The voters restarted during the pause, and proposals used their first samples |
| `waits-for-admission` | The detection did not expire the leader's admission queue |
| `waits-behind-other-slot` | A proposal that waited for an earlier one of its origin did not block its slot |

A bulk write in its origin's window was suspected too, but `waits-at-bulk-origin` passed without a change. The check now belongs to each write: some peer's samples must span the time from the start of
its timeout to the receiver's sample. The options for a write that has no such peer were:

| Option | Result |
|---|---|
| Wait for silent peers | Failed `fenced-holder-is-no-witness`, and stops forwarding for as long as they are silent |
| Refuse it | Needs no wall time, but refuses the first writes after each start of a node. Not built |
| Limit the deadline by the receiver's wall time | Chosen. Lease replies of `b1d367f` already have that time, so no format changes. Unlike the attempt that failed seed 48, it affects only writes that precede a first sample, so a wrong clock cannot refuse later ones |

A copy that was resent while such a peer's reply was pending first got a deadline in the past. That refused up to 7 of 8 writes just after a voter's start. The copy now waits for the reply.

**The assumption, with its proof.** Take a node that hears only from processes that it first sampled after a write arrived. In one execution it was not paused, and their clocks are right. In the other it was
paused for *d* just after the arrival, and their wall clocks are behind by *d*. Elapsed clocks have arbitrary origins, so every clock reading and message of these nodes is the same in both.
A system that accepts the write in the first execution accepts it in the second.

**A third round** fixed the leader itself. It judges deadlines by its own clock, so after a pause it accepted a timed-out write behind a later one of its own client (`paused-leader-*`).

| Option | Result |
|---|---|
| Wait for an echo between two writes of a key | Not built: every write of a busy key would wait a round trip, and with it the later writes of its origin |
| Followers reject the appends of a paused leader | Not built: the leader's own log has both entries, and it can win the next election with them |
| A proposal states the age of its sample of the leader's clock | Not built: a lease reply that waited in the paused machine's socket makes an old sample look new |
| Hold each unchecked proposal before the leader receives it | Built. Renewals that waited there did not protect their keys from seals (rule R10), and two tests of that rule failed |
| Hold it in the leader's queue, like one whose record is loading | Chosen. Only the later write of a harmful pair needs a check, and another node's proposal brings its own evidence: its sender's elapsed time |

**Cost.** A write that a client sends to the leader of its range waits one round trip to the leader's nearest peer. On world40 those are one write in 40, and the fastest ones, because they skip the path to the leader.
During a rolling upgrade, the proposals of older nodes wait too.

A sole voter that reaches no peer does not wait. It receives the same bytes at the same readings of its clock whether or not it was paused before two clients' writes arrived, so it cannot tell the two executions apart.

**A fourth round** drew the times of the pause and of the deliveries at random, and lost a write in 17 of 900 runs with an earlier pause or restarted peers (`paused_write_timing_test.go` has such cases).

| Cause | Fix |
|---|---|
| A restart of the check covered the time up to the present, although a pause could have followed its samples | It covers only the time up to the request for a peer's wall time |
| After a start or a resume, the check restarted without any comparison | It compares with the wall time of that start or resume |
| A relay checked for a pause only since a write's arrival | It checks since the sample to which the deadline refers |
| A sole voter trusted its clock although a holder had just sent a write | Such a write makes it wait for the sender's echo |

**A fifth round** paused several nodes of a site together, as their host would. A leader then took its neighbor's stopped clock as proof, and reordered writes in 75 of 500 random runs. A forwarder did the same
with its first sample of a holder (`paused-*-has-paused-neighbor*`). Both now count only the clocks of other sites, so the writes of the leader's own site wait a round trip to the nearest other site.
The first attempts to reproduce the forwarder's case passed: they restarted the voters, and the comparison of wall clocks then revealed the pause.

**A sixth round** let only one of two paused neighbors learn of the pause. That one rejects deadlines that refer to its earlier samples. But its elapsed clock does not jump, so the other saw nothing in the next sample,
and resent a timed-out write with a valid deadline (`paused-origin-outlasts-paused-leader`). Lease replies within a site now carry the sender's last resume, and a write from before it waits for the echo of another site.
Expiring all of the receiver's writes instead would have failed them whenever a neighbor alone is paused.

**A keyspace of one site** had the same fault, because its engine exchanges no messages with other sites. So had a keyspace with a sole voter whose other sites were down, although its node still reached the global voters (`paused-keyspace-*`).

| Option | Result |
|---|---|
| Refuse a keyspace of one site in `init`, `keyspace create` and `keyspace set` | Built first, and kept. A removal or a recovery can still leave one site |
| Refuse that removal too | Not built: it covers neither a recovery nor a second site that is down |
| Let the keyspace's engine sample the clocks of sites outside it | Not built: that engine must send nothing to those sites, which the simulator checks |
| Use the result of the first global engine, which shares the clock | Chosen. It applies only to a keyspace with a sole voter, and only while none of its own peers can make the check |

In 200 random runs with such pauses no write was lost. With the neighbor's clock as proof, 15 of them failed.
**Cost.** In that state each write waits for a round trip to the nearest global voter of another site, and for up to three ticks.
While the site is cut off from every other, a pause of all its nodes changes no clock reading or message that they see, so the voter trusts its clock. It does so too if its global engine has no peer in another site.
