# The Lua interpreter

## Problem

A script that writes runs in the engine, which also renews leases every 50 ms. It may be evaluated several times, and the simulator must be able to repeat it.
So its time and memory need a bound that is a count, not a timer. Scripts that were written for Redis must compute the same results, and a purchase check by script may cost only a few microseconds.

## Options

**gopher-lua's virtual machine** was the plan, with a context that counts instructions. These are single runs of its version 1.1.2:

| Script | Result |
|---|---|
| `local a,b=1,2 a,b=b,a return a..b` | `22` instead of `21` |
| `'010'+0` | 8 instead of 10 |
| `tonumber('1e3')` | `nil` |
| `local f=1 local f=function() return f end return type(f())` | `function` instead of `number` |
| `''..(0.1+0.2)` | `0.30000000000000004` instead of `0.3` |
| `t[2e7]=1`, one instruction | 7 s and 1.5 GiB |
| `s=s..s`, 28 times | 512 MiB |
| `a<b` on strings of 1 MB, one instruction | 1.3 ms |
| `t[a]` with such a key | 24 µs |
| `a+1` on a numeral of 100 KB | 390 µs |
| A new state | 168 µs |

The wrong guess was that an instruction count bounds time. The machine has no hook for allocation, and no read-only tables, which a pooled state needs.

**Rewriting the syntax tree**, so that unbounded operators call counted Go functions, was not built. By the table, that is nearly every operator, and the libraries need counted versions too.
The machine would have supplied only calls and jumps, with its compiler's errors.

**Lua's C implementation** has hooks for instructions and allocation, but none inside pattern matching or string comparison, and needs cgo. It was not tried.

**Chosen: gopher-lua's parser, with an evaluator of our own** (`internal/redis/script/lua`). Each node of the tree becomes a Go closure. The cost is that the language's semantics are ours to maintain,
so a long test compares 40,000 seeded random scripts with `valkey-server`, and a quick one has recorded replies (`-tags long -run Recordings -update` rewrites them).

## Design

- One budget covers instructions and memory. Memory is charged before it is allocated, and never refunded, so no result depends on the garbage collector.
- A limit is a panic that `pcall` does not recover. There are no coroutines, which would need a goroutine each, and no `loadstring`, because compiling is the most expensive operation for its size.
- Globals and libraries are read-only and shared by all goroutines, so `redis.call` is resolved at compile time, and a pooled state has only a stack and buffers to clear.
- Tables iterate in insertion order. Their hash seed is secret, and no step count depends on it.
- `redis.log` discards its message: it would appear once for each evaluation, and let any user fill the log.

## Calibration

`BenchmarkUnboundedScripts` runs each kind of operation until the budget ends; an outlier is an operation that is charged too little. The first charges had these errors:

| Operation | Error | Correction |
|---|---|---|
| `tonumber('9007199254740993')` | 9.5 ms: a halfway case needs multiprecision arithmetic | More than 15 digits are charged by the exponent |
| `pcall(cjson.encode, t)` of a cycle | 8.6 ms: the error unwinds 1,000 levels | Each level of a library's recursion is charged |
| `==` on tables whose `__eq` fields are long strings | Not charged, which reaching the limit does not show | A test checks that steps grow with the size of operands |
| `tonumber` of a UUID | 3,300 steps, as for an underflow, because of its `e` | Only a successful conversion pays for rounding |

## Cost of a call

Three alternating runs of `BenchmarkPurchaseCheck`, each row with the changes above it:

| Version | Three `GET`s | `MGET` of 3 × 2 KiB |
|---|---|---|
| Pooled state, 4 KiB for command replies | 1.63 to 1.77 µs | 5.3 to 6.2 µs |
| 32 KiB for command replies | 1.62 to 1.70 µs | 1.56 to 1.75 µs |
| The first eight tables in the state | 0.86 to 0.96 µs | 0.84 to 0.89 µs |

Neither call allocates now, and no function has more than 9% of the first one's profile.
