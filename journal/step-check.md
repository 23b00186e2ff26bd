# One check before each membership step

## Problem

Commands checked the voters' quorums once, at their start. The supervisor had its own check, and neither looked at clocks. A standby whose clock was an hour fast became a voter, and [keys expired an hour early](bugs/wrong-clock-becomes-voter.md).
`checkStep` now precedes the start of a change, an abort, each step of a command or of the node that resumes it, and each automatic move.

## Which clock is fit

| Rule | Result |
|---|---|
| `is_clock_disputed` is false | **Wrong in both directions.** With one voter down and one wrong, the estimate spans both remaining clocks once the third has expired, and the dispute of the wrong standby ends. The simulator shows that within two minutes, and `standby_delay` is five. And the flag is set at 2 ms, so an asymmetric path, or a cluster without clock sources, would lose its standbys and `node add` |
| Remember the last dispute in the supervisor | Argued only: a restart forgets it, and a clock can go wrong during the outage |
| Allow a wrong clock while the voters' majority stays right | Argued only: it keeps a cluster available through one more crash. But a single later fault of a voter's clock, which the guarantees allow, then deletes keys |
| **Bound how far the voters' time may be from the node's** | Chosen. The node reports how far the estimate extends beyond its own interval. That is high for a wrong node, and also while the voters disagree |

The limit is 500 ms if a voter has a clock source, since two measured bounds of 100 ms explain up to 400 ms. Otherwise it is the 5 s within which voters without a source must agree.
Below the limit, a dispute counts if the node has lost its bound, or if it adds a disputed voter and leaves the undisputed ones no majority. Without "adds", asymmetric paths would also refuse `node add` within a site.

**Cost.** If every standby is wrong, the remaining voters disagree, or unstated asymmetries dispute both a voter and the standbys, no role moves, and a further crash can stop the cluster. The status names the obstacle.

**Not covered.** `node replace` gives the votes to a node that has not started. A standby that is wrong by under 500 ms is accepted while an equally wrong voter hides the dispute.

**The simulator** required every role to return after the faults, but half of its wrong sources stay wrong. In seed 78 the role then rightly stayed with the standby.
In two of some thousand further seeds, correct sources at opposite ends of their bounds were disputed, with the same result.
The check now corrects the clocks that exceed their bounds once a supervisor reports them, and still requires the return.
It also corrects a disputed node whose rate is outside the 200 ppm that its estimate assumes: in seed 966, 1,000 ppm put a correct source 3 ms beyond the voters' bounds. A node without a source then gets one (seed 191 of `TestSeedsWithColdKeys`).
A second model reviewed that: the node's system time was exact, its rate was 1,000 ppm low, and the documented refusal only left the role with the standby. The manual now names the remedy.
In two of 12,000 seeds even exact clocks stayed disputed, over paths whose directions differed by 25 and 36 ms.
No node can tell that from a wrong source, so the refusal stays, and the check excepts a disputed site on such paths.

**An abort** at first also needed the quorum of the configuration that it replaces. `TestAbortNeedsNoNewVoterThatFailedDuringTheSwitch` showed that this refuses the abort of a switch to a dead node, whose voters never took over.
