# Each kind of request at its limit

**Problem.** Overloads had been measured with plain writes from many origins. The simulator charges nothing for a refusal, and runs neither the connections nor the Go scheduler.
So `scripts/overload --matrix` takes each kind of request through each path to three times its capacity, and through stalls at 70% of it. [The results](../docs/benchmarks-components.md#each-kind-of-request-at-its-limit) are in the manual.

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

## What stands in the way

- **Refusals share the CPU.** With a refusal at a share *r* of a write's cost, three times the capacity leaves a goodput of (1 - 3*r*) / (1 - *r*), so 80% needs *r* below 9%.
  At 17,000 writes a second on three voters of one CPU, the connections took a quarter of each CPU. A third of the refusals still waited in a window first, because a range of 512 sees only 33 writes a second there.
- **A backlog that nobody drops takes 7 s.** At 70% of the capacity, a stall of 3 s leaves 2.1 s of work, which drains at 30%. That applies to reads, and to the Go client, which repeats refused writes.
- **After a pause of two voters,** 25,000 of about 31,000 writes were refused in the next 5 s, at utilizations of 0.1 to 0.5, and 164 in the 3 s after that. The probable causes are the origin's estimate of the proposal delay,
  which has measured the outage, and the commit window, which grows again from its minimum. Both are [confirmed and fixed since](bugs/outage-counts-as-queue.md).
- **The Go client on one key.** About 9 s into an overload its oldest calls reach their deadline. The worst second then carried 0 to 8,300 writes, and 26,000 to 86,000 of 900,000 calls ended uncertain, in each of eight runs.
  Refusing small writes with too little time left, as the origin does for large ones, gave 26,000 to 66,000 against 47,000 to 86,000, with the same gap. It was not kept. [The cause and its fix](bugs/hot-key-overload-makes-writes-uncertain.md) were found later.
- **Urgent writes** are still as slow as the other writes of their range. [The remedies](admission-queue.md#the-latency-of-urgent-writes) change the protocol, and were not tried.

A refusal that reaches the engine does cost one call in the simulator. With a call of 140 µs and 130 µs for each KiB, three times a load that it carries leaves 55 to 71% of that load on one range, in 12 seeds. `TestOverloadKeepsGoodput` expects 80%, as the known issue `refusals-lower-goodput`.
