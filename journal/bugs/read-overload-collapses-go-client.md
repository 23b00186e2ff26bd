# Reads beyond the capacity collapse the Go client

**Found by** the overload matrix (`scripts/overload/run-matrix.sh`), with the generator on two CPUs and each node on one.

**Symptom.** One run of each cell, in percent of its capacity:

| Reads | Offered | Goodput | Failed probes of other keys | Goodput through the proxy, at 300% |
|---|---|---|---|---|
| Many keys | 261 | 8 | 261 | 100 |
| One key | 123 | 5 | 149 | 100 |
| Scripts, many keys | 243 | 1 | 349 | 102 |
| Scripts, one key | 151 | 1 | 401 | 60 |

**Cause.** The first guess was the order of the queue, which sends each read with almost no time left. A list of the goroutines showed a larger cause: 539,000 callers waited for the Reader's mutex,
and so did the 73 goroutines that receive replies. A contended `sync.Mutex` is fair, so each reply waited for all earlier callers. The node's utilization was 0.11.
Behind that, each waiting caller costs a new stack, and a garbage collection with 150,000 of them stopped the replies for about 1 s.

**Fix.** Each row adds to the previous ones. They are single runs of scripts on many keys, on a machine with a load average of 70 to 170, where the generator got 1.2 to 1.8 of its two CPUs.

| Change | Offered a second | Goodput a second |
|---|---|---|
| None | 132,000 | Under 500 |
| At most 8 callers wait for the mutex, and further reads start as one burst. The pool refuses reads that it would keep for 3 s | 132,000 | 7,000 and 11,000 |
| The caller's goroutine refuses, without the mutex | 132,000 | 36,000 |
| The same | 165,000 | 3,000 and 19,000 |
| Deeper batches, and more `NO-WAIT` links, in a long backlog | 165,000 | 6,000 and 30,000 |
| A queue whose rate cannot be measured has a limit too | 165,000 | 23,000 |
| Once it is an overload, the queue shrinks to an eighth | 165,000 | 41,000, and no read timed out |

A read with too little time left for its reply also moves to the end of the queue. [The matrix](../../docs/benchmarks-components.md#each-kind-of-request-at-its-limit) has the final figures.

- **Newest first** was rejected by argument. After a stall of 3 s at 70% of the capacity, the oldest reads would wait 7 s, and they succeed in order.
- **A semaphore** was too: reads that wait for a write or for a lost range would hold its permits.
- **An `MGET` of over 16 keys** counts as a slow read, and was exempt at first. That cell stayed at 0%.

**Cost.** In three alternating runs, one caller's median was 77 to 89 µs, against 84 to 94 µs before. A burst of 100,000 reads took 1.1 to 1.5 s, against 2.2 to 2.8 s, and none failed. Of a burst of 300,000, 3,000 to 86,000 failed, against 187,000 to 265,000.
While the queue shrinks, for up to 3 s, every new read of a busy slot is refused.

**Tests.** `TestFreeLinkSkipsReadThatCannotBeAnsweredInTime`, which was expected to fail, and those in `read_overload_test.go`.

**A false alarm** of the first version refused 93,000 reads after a pause of 3 s at 37,000 a second. Its usual rate omitted the `NO-WAIT` pool, and its first refusal already shortened the queue.
With both changed, two runs refused 11,000 and 13,000 there. The previous client let 206,000 time out in one.

**Two backlogs were invisible** to the first version, and showed only in whole cells, where earlier stalls had grown the pool to hundreds of links.

| Backlog | Goodput before | Change | Goodput after |
|---|---|---|---|
| A full pool sent 40,000 slow reads on its links, and its queue stayed short | 34 and 139% | Unanswered attempts beyond 8,192 count as queued | 186% |
| 360 links and the deferred reads waited up to 7 s for the mutex, and 1.5 million goroutines piled up | 11, 83 and 0% | Over 65,536 deferred reads for a quarter of the timeout limit them to 8,192 | 91 and 85% |

**A regression,** which a tester found: each refusal prolonged the lower limit. So after one overload, or an outage of 6 s, bursts at 10% of the capacity lost up to a third of their reads for as long as they recurred.
A drained queue now ends the overload (`TestBurstsDoNotProlongOverload`).

**A second regression,** from the same tester: a refusal never blocked. So 10,000 workers that repeated their reads at once got 850,000 refusals a second, and starved the links. After a pause of the nodes, 0 to 6 reads a second succeeded, and calls ended 6 s late.
A refused call now sleeps for 10 µs for each such call in progress (`TestRefusalDelayGrowsWithRefusedCalls`). That load then had 80,000 to 175,000 successes a second, against 3,000 to 8,000 before all these changes.
Such workers also kept the queue from draining, and so the lower limit in force. It now ends after four timeouts (`TestRepeatedReadsOfFixedCallersDoNotProlongOverload`).

**Still open,** as `read-overload-delays-other-keys`. A hot key's excess is refused, but the other reads wait in the same queue, which holds up to 4 s of work in the first seconds. A second queue for them was not built.
And refusals need the caller's CPU time too. The fix raised the capacities that the ramp finds, and so the overloads. These runs had only the overload phase, before the second regression's fix:

| Cell | Earlier capacity | Goodput at three times that, % | New capacity | Goodput at three times that, % |
|---|---|---|---|---|
| `reads/client/many` | 24,807 | 118 | 34,000 | 92 |
| `reads/client/one` | 47,153 | 130 | 76,000 | 30 |
| `read-scripts/client/many` | 44,455 | 165 | 60,000 | 111 |
| `read-scripts/client/one` | 64,568 | 96 | 82,000 | 60 |

## The cost of the delay

An independent tester (a model) started 250,000 reads a second for 18 s, each in its own goroutine, on two CPUs of a busy machine. In two runs each, 12,500 and 8,500 a second succeeded with the delay of refused calls, and 37,000 and 32,000 without it.
The longest call took 9.6 s against 5.3 s. Such callers never repeat a call, so the delay only adds goroutines and timers. It stays, because without it a pool of workers gets almost no success until its load ends.

With and without it, successes almost stop for some seconds every 16 to 20 s. That fits the end of the lower limit after four timeouts. Raising that limit in steps was not tried.
