# Overload simulations that passed only on some seeds

**Symptom.** A change of the pause check shifted the simulator's runs, and two overload tests failed, although no pause occurs in them. A third failed after the first fix.
Each had a cause in the overload policy, which other seeds showed too.

| Test | Cause | Fix | Result |
|---|---|---|---|
| `TestSlowHalfOfSitesAddsNoMarginToLead` | The margin of the lead started if a leader's peak usage exceeded its steady usage by a tenth. The rounds of a constant load vary by more (174 to 285), and the steady usage follows their minimum | The usage of all leaders is compared with its own recent peak | The lead grew by 307 ms; now by 21 to 46 ms in 8 seeds |
| `TestStarvedVotersFailOnlyExcessWrites` | Holders paced by the wait of their lease requests, but those pass every backlog. They measured 25 ms while other calls waited 1.5 s at three voters, and kept sending | A starved voter reports its queue, and every node then paces at 75 ms | Writes failed in 6 of 9 seeds (up to 237); now in none of 12 |
| The same | The margin started only by the chance above, and ended after 6 s, while the voters were still saturated | It applies while a node paces | The slowest read took 71 to 1,025 ms; now 51 to 473 |
| `TestHotSlotFailsNoOtherWrite` | The leader of the hot range was the only saturated voter, and handed its ranges over. The range then saturated the next leader, and later the first again | A leader keeps its ranges while a steep rise has given it most of the cluster's writes | Other writes failed in 1 of 8 seeds; now in none of 12 |

Pacing by a backlog stops at 75 ms, because a grant has only 150 to 250 ms of slack, and both ends delay each renewal.

## Most sites' links are full

`TestNetworkOverloadDelaysNoRead/most_sites` allows reads of 60 ms, and had one of 88. Each row adds to the previous ones.

| Cause | Change | Slowest read of each seed, in ms |
|---|---|---|
| After the first congestion the limits grew again. Three leaders saw a queue at only a minority of the sites, and took their usage as steady. That became their lowest limit, so a queue of 150 ms stood for seconds | The steady usage ignores such rounds for 10 s after a congestion of links | 69, 17, 25, 52 |
| A leader whose own link is full receives too few writes to see their rise | The current round of all leaders counts, and the lead follows in the same tick | 69, 64, 100, 102, 26, 25, 54, 25. No gain: the entries that wait are proposed a round trip before the congestion is reported |
| The same. And the limits of the other leaders grow until most sites have a queue, by when that of the slowest is 200 ms | A steep rise of all leaders starts the margin without a congestion. It also applies while writes wait for a limit that links have caused, and any node has a queue | 26, 11, 79, 9, 11, 15, 47, 30 |

The last change raises the write p50 during that overload from about 690 to 780 ms.

**Not fixed.** The read of 79 ms is at the farthest leader, in the first second. It learns of the rise 0.3 s after the others. Its entries are then released by the other voters,
but its own commit waits for acknowledgements that queue on its link. A voter could commit by the others' watermarks, as a non-voter does; that is not built.
