# Scripts: where they run, and how they are paced

## Problem

A purchase checks a freeze and debits two limits. With `WATCH`, one card approved 27 of 200 purchases at 20 a second. With two `INCREX` and an undo,
a valid purchase was declined while another was half done. The leader already evaluates commands in log order, so it can run a script in the same step.
But that step shares a goroutine with lease renewals, and a script takes up to 4 ms. [The interpreter](lua-interpreter.md) has its own entry.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How does the leader get the source? | Each request carries it. The origin replaces `EVALSHA` by `EVAL`, so `ONCE` sees one form | A replicated registry needs its own consensus and backup. Fetching on a miss adds a round trip after every failover. The source costs one copy to the leader, while values go to every site |
| The proxy | It has its own cache, and always sends the source | Loading on every node misses fallback sites and restarts |
| The Go client | Reads send the SHA and fall back. Writes always send the source | After an uncertain attempt, `NOSCRIPT` from another node says nothing about the outcome |
| An error that a script returns | It rolls back, like a raised one | Redis keeps the writes. Here the proxy and the Go client rely on an error meaning no effect. For the same reason a script cannot produce `TRYAGAIN` or `NOAUTH` |
| Permissions | The origin sends the declared keys that the user must not write | Redis demands write access to every declared key. A service that debits could then also lift a freeze |
| Combining pipelined commands | Never for scripts | They would share one step limit, so a result would depend on timing |

## Pacing at the leader

`maxStepWork` bounds one range's step, so a flood over 512 ranges could have stopped the engine for two seconds. Scripts now take credit from one token bucket
for each engine. A script whose last run was long must leave half of the bucket, and an unknown one a quarter. The prediction changes only who waits.

The scenario `flood-of-long-write-scripts` sends 500 endless scripts and 500 debits to one key in half a second:

| Policy | Endless scripts run | Debits run |
|---|---|---|
| No bucket | 500, which exceeds the engine's time | 500 |
| Bucket without a preference for short scripts | 44 | 34 |
| Bucket with that preference | At most 100, which the scenario requires | 500 |

At first the leader compiled a new source on the engine, for up to 16 ms at the size limit, and charged the bucket afterwards. Now a worker compiles one
request at a time, and the request keeps the result, so an eviction cannot force a second compilation. Every compilation, also at the origin, sleeps after
512 tokens, for the reason given [below](#pacing-of-reads). A shorter source stays on the engine, so it never waits behind a flood. With three nodes on two CPUs,
and 16 clients that each sent new scripts of 9,500 tokens for 8 s, alternating runs gave (the worker and the sleeps were not measured apart):

| Variant | p99 of other clients' reads, ms | Scripts run |
|---|---|---|
| On the engine | 13.26, 14.21, 19.39 | 809, 792, 700 |
| In a worker, with sleeps | 2.31, 3.43, 12.11 | 435, 413, 261 |

## Pacing of reads

A read-only script first gets 1/32 of the step limit on its connection. If that is not enough, it starts again in a queue that runs one script at a time.
The wrong guess was that one busy thread on two CPUs leaves checks alone. The kernel let it delay threads that woke on its CPU.
These are the latencies in ms of 2,000 checks a second beside 16 clients of endless `EVAL_RO`, before the server had event loops, on a busy machine:

| Variant | Runs | p95 | p99 |
|---|---|---|---|
| No flood | 5 | 0.15 to 0.24 | 0.9 to 2.7 |
| The queue alone | 3 | 4.8 to 5.3 | 7.7 to 8.3 |
| `runtime.Gosched` every 16,384 steps | 1 | 6.1 | 9.2 |
| The same with `sched_yield` | 1 | 0.28 | 1.3 |
| A sleep of three run times after each script | 1 | 1.1 | 3.8 |
| **A sleep every 16,384 steps** | 3 | 0.27 to 0.32 | 2.4 to 2.6 |

The last is portable, and also limits the CPU that a flood takes. With event loops the p99 is [0.27 ms](../docs/benchmarks-components.md#scripts).

## Faults found by tests

- The fault suite got `the command needs cluster version 9` for `EVAL_RO` at a node whose store was lost. The check took "has joined" for "knows the version".
  It now waits for the voters' confirmation of the settings, as the engine does for writes.
- The mutation that omits the rollback survived at first, because the scenario's clients saw a stop flag and never ran.
- Only the codes that a node itself sends were escaped. After a script's `READONLY card`, go-redis with three retries resent its pipeline,
  and the `INCR` behind the script ran four times. `HasReservedErrorCode` now also has the codes of Redis on which libraries resend.
- A cycle of 100 large scripts with short runs exceeded the cache. Each was compiled at every call and still counted as short, so 8 of 112 debits of
  another client got `TRYAGAIN`. A run whose compilation takes over a quarter of the step limit now leaves the script's class unknown.
  That alone did not help (1, 14 and 9 refusals): one compilation costs twice the reserved credit, and overdrew the bucket. Short scripts now also have a bucket of their own.
  That did not suffice either (3, 11 and 12): the second run of a script without writes hit the cache, and restored its class. The first run now sets the class.
  Three runs then had 2, 1 and 0 refusals in about 130 debits. Their cause is not known.
- A command's arguments cost a step each, so a loop of `HMGET` with 1,000 fields of a 1 MiB hash ran for 22 ms. They now cost 8 more.
- Commands on a whole hash were charged by its bytes. With names of two bytes, a loop of `SETHASH` ran for up to 48 ms, and one of `HRANDFIELD` for 31 ms.
  With a charge for each field, the longest such loop takes 10 ms.
