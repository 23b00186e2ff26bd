# A debit happens once

**Problem.** go-redis, ioredis, redis-py and the Java clients resend a command after a lost connection. With redis-py's defaults,
killing a node during `INCREX` debited 6 to 10 purchases twice. A `WATCH` on a marker key also doubled in cluster mode.

**Design.** `ONCE id-key seconds command ...` stores the command's hash and reply in an ordinary key, in the entry that applies the
command. The leader evaluates it like any conditional write, and entries carry only records. So the log, snapshots, recovery and expiry
needed no change, and a repeat is ordered behind the first call even while that is not yet visible. The cost is one small key for
each request until it expires, and a global write for each repeat.

## The previous release

A node of `5fa2a26` that cannot decode a proposal or a forward drops the rest of that batch, which fails other clients' commands.

| Option | Result |
|---|---|
| A new command, enabled one release later | Safe, but nobody could use it in this release |
| A new command, enabled when all of the origin's connections have wire version 7 | Not built. A voter relays proposals to nodes that the origin has no connection to, and a queued message can reach a downgraded process |
| **A transaction with a watch that no record matches** | Chosen. It needs no negotiation |

A record's digest is zero or odd, so an even one marks the watch as a `ONCE`, and names the guarded command. An old node relays the
bytes. An old leader aborts the transaction, and the origin turns that null into a `TRYAGAIN` that names the cause. The same form gave
`ONCE` inside `MULTI` for free.

Tried with three voters and two holders, one of each on `5fa2a26`, and pipelines of 300 `ONCE` alternating with 300 `INCR`. With the old
leader, every `ONCE` was refused and every `INCR` succeeded. After its upgrade each `ONCE` applied once, and the old holder had all results.

## Details that were not obvious

- A client can `SET` an id-key to any bytes. Replayed unchecked, they would break the framing of another client's replies, or forge a
  `MOVED`. The stored reply is therefore validated, and that check is fuzzed.
- An error of the command is stored too. Otherwise a delayed duplicate could succeed after the caller was told of a failure.
- The reply is stored in RESP2. Among the replies of writes, only null differs in RESP3.
- The id-key's permission does not cover the nested command's keys, which have their own check.

## Checks

The simulator repeats a `ONCE` through any node, during or after the first attempt, and gives the model one operation from the first
attempt that was not refused to the first success. 600 seeds had 4,799 repeats and no violation; a mutation that ignores the id-key is
detected. The fault suite repeats each `ONCE` at a random site and checks the counter with porcupine.
