# Placement advice

## Problem

The choice of voter and leader sites is worth over 100 ms of every write, and the best one is not obvious: on world40 it is two neighbors that lead, and three voters on the other side of the world.
Operators had no way to find it.

## The model

It adds one-way delays along the path of a write, and takes the margins, the grid, the flush interval and the ranks from package `policy`, so a change there reaches the advice.
Three terms are fitted: 1.6 flush intervals of batching, 4 ms for the origin's batching and jitter, and 4 ms for real processes.

| Version | Fitted to | Result on topologies that it had not seen |
|---|---|---|
| 1. Release deadlines as shares of the round trip, plus batching; 10 ms for real processes | world40, world8, and world8 scaled by 0.3 and 0.08 | continent8: within 12 ms of the simulator, and 7 of real processes. **pacific12: 17 and 32 ms too high** |
| 2. Also voters that pass a release on, since pacific12 has detours | Also pacific12 | None tried: pacific12 was still 21 ms above the simulator |
| 3. Deadlines are capped by the lead, as in the engine, and a record that waits for its deadline has no batching delay | Also pacific12 | atlantic10 and eurasia9, which were generated afterwards: within 9 ms of the simulator. Real processes are below |

The guess of version 2 was mostly wrong. The cause was a far voter's deadline, which the engine caps at four fifths of the lead. The lead and the deadlines depend on each other, so the model iterates.

Real processes, 150 writes a second, on three CPUs of a busy virtual machine. Each cell is p50 / p99 in ms.

| Topology | Placement | Predicted | First run | Second run, where the first missed by over 20 ms |
|---|---|---|---|---|
| atlantic10 | Current | 427 / 538 | 422 / 541 | |
| | Leaders | 362 / 452 | **385** / 467 | 377 / 455 |
| | One move | 324 / 392 | **352 / 434** | 336 / 397 |
| | Best voters | 315 / 376 | **336 / 397** | 332 / 393 |
| eurasia9 | Current | 315 / 402 | 328 / 406 | |
| | Leaders | 294 / 345 | 303 / 356 | |
| | One move | 279 / 340 | **303** / 360 | 291 / 352 |
| | Best voters | 254 / 313 | 258 / 315 | |

The lead follows the longest recent delay, so a machine that pauses its processes adds those pauses to every write. In the second runs the p99 of an `ECHO` was 3.6 to 5.4 ms, with up to 3% steal.
The ordinary margins hide more of that than the small ones. The constant for real processes was not raised to fit this machine. world40 does not fit on three CPUs: its median was over 650 ms at 100 writes a second.

The same model was then measured three times on an idle machine with 32 cores, with uniform keys. world40 had 600 writes a second.

| Topology | Current | Leaders | One move | Best voters |
|---|---|---|---|---|
| atlantic10 | 414-418 / 532-541 | 369 / 446-455 | 328-332 / 385-389 | 319 / 377-381 |
| eurasia9 | 319 / 401 | 295-299 / 344-348 | 287 / 340-348 | 254-258 / 311-315 |
| world40 | 516 / 606 | 492-496 / 590-598 | Not run | 451 / 532 |
| world40, predicted | 521 / 608 | 495 / 596 | 469 / 553 | 449 / 530 |

## Round trips

Nodes measure round trips only to voters, which suffices to choose leaders but not voters. The options for the rest of the matrix were:

| Probe | Objection |
|---|---|
| The time of a TCP connection | A proxy beside the node answers it |
| A request to the admin port | It may use another network, and `dev` does not delay it |
| A lease stream to the other node | That node would count the prober as its holder |
| **A record that the other engine returns** | A new record kind, which an older node skips |

The last is within 1.5 ms of the emulated delay on world8, and takes 2.2 s.

## Search and regions

Forty sites have 658,008 sets of five. A local search that replaces one voter at a time, from the present set and 50 seeded random ones, takes 2.5 s. On world40 it finds the set that an
exhaustive search of a simpler model had found, and a test compares it with all sets of pacific12.

Clustering the sites into regions gives different answers for small changes of a round trip, and puts two neighbors on either side of a border. The search instead bounds the diameter of the closest majority:
at least a third of the longest round trip, or that of the present voters if it is smaller.
