# The loss of a site during its `node drain` stops ranges

**Found by** an independent tester (a model) of the core. Open, as `site-fails-with-two-votes`. It is a remainder of [the faults during voter changes](voter-change-stops-ranges.md).

**Symptom.** One of three voter sites was cut off 1.0 or 1.4 s after its `node drain` began to switch voters. In 5 of 5 runs, 8 to 32 of 64 ranges answered `CLUSTERDOWN` 8 s later, and `recover --if-lossless` refused. Cuts at 1.8 and 2.2 s stopped none. No write was lost. `15a9483` fails too.

**Cause.** `proposeVoterChange` adds the new voter before it removes the old one, so the site has two of four votes in between. With five voter sites it has two of six, and its loss together with another site's has the same effect. `node add` and `node remove` use the same code, but were not run.

**Attempt.** Within a site, remove the old voter first, once the new one runs and every voter works. The simulator crashed nodes after each step of the drain:

| Voter sites | Crashed | Steps with an outage, adding first | Removing first |
|---|---|---|---|
| 3 | The draining site | 8 of 16 | 0 of 15 |
| 3 | One node of another site | 0 of 16 | 8 of 15 |
| 4 | The draining site | 0 of 15 | 0 of 15 |
| 5 | The draining site | 0 of 14 | 0 of 14 |
| 5 | The draining site and another | 7 of 14 | 0 of 14 |

It was not kept: it leaves two voters, so a single node at either of two sites stops the range, where now both nodes of one site must fail. With five sites it would leave four voters, which two other sites stop.
A change of one voter at a time has no third order among the same sites. Joint consensus, or a temporary voter at another site, changes the protocol and was not built.

**Workaround.** The row of four voter sites: `site promote` another site for the duration of the change. Five voter sites are the maximum, and tolerate only one failed site meanwhile.

**Tests.** `TestSiteFailsAtEachStepOfNodeDrain` and `TestTwoSitesFailAtEachStepOfNodeDrain` are expected to fail. They require that the ranges serve and the drain completes once the sites return. `TestNodeDrainToleratesOtherSiteFailures` has the other rows.
