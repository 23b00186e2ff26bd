# Each kind of request at its limit

**Problem.** Overloads had been measured with plain writes from many origins. The simulator charges nothing for a refusal, and runs neither the connections nor the Go scheduler.
So `scripts/overload --matrix` takes each kind of request through each path to three times its capacity, and through stalls at 70% of it. [The results](../docs/benchmarks-components.md#slow-sites-and-overload) are in the manual.

## Early refusals

The worst cell sent 114,000 increments a second of one key to a voter with one CPU ([the bug](bugs/excess-writes-starve-their-origin.md)). Each row adds to the previous ones, and is one run of 10 or 12 s on a busy machine.
The goodput is a share of 38,000 a second. There were 40 checks and 40 freezes a second.

| Change | Goodput | `UNCERTAIN` | Failed checks | Failed freezes | Freeze p50, ms |
|---|---|---|---|---|---|
| None | 38%, and none from the sixth second on | 103,945 | 293 | 298 | 2,402 |
| The event loop repeats a recent refusal, and refuses writes that waited for saturated CPUs | 23% | 7,241 | 125 | 39 | 1,451 |
| Connections with a backlog take turns to be runnable | 25% | 5,424 | 71 | 0 | 1,543 |
| One goroutine at a time wakes the poller | 56% | 633 | 0 | 0 | 1,082 |
| Connections that have waited for memory take turns too | 93% | 0 | 0 | 0 | 529 |

**A wrong guess** was that cheap refusals suffice. The profile showed the engine at 15% of the CPU with a queue of a second, and only the list of goroutines showed why.

These designs were rejected by argument:

| Design | Reason |
|---|---|
| The node passes a multiple of the writes that recently succeeded | It learns a second late, and turns one refusal during a step into many |
| One flag for each leader's window | A hot hash tag would get the other slots refused, or the event loop would need the state of the fair queue |
| Refusal by the age of the oldest waiting write alone | A failover makes writes wait that long too, and they succeed |
| Refusal before the command is parsed | Parsing is 15 to 25% of the CPU time in that cell, but only its result tells a renewal from a plain write |

Early refusals first failed 8 to 11 writes of other slots in `TestHotSlotFailsNoOtherWrite`. The last overdue writes of the hot slot were too few to count as hot, and so shortened every slot's wait. A flow now stays hot until it is empty.
