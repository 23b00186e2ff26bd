# An overload of one key makes the Go client's writes uncertain

**Found by** the [overload matrix](../request-matrix.md). Three times the capacity on one key, for 10 s, ended 26,000 to 86,000 conditional writes with `ErrUncertain` in each of eight runs.

**Cause.** The excess waited in the client for its whole timeout of 10 s. A trace showed 590,000 goroutines, waits of up to 1.7 s for the Writer's mutex, and attempts that had been in flight for 10 s, although each has a lifetime of 4 s.
New callers, the timers of expired writes and the links all queued at that mutex, so the links read their replies late. The retry budget did not bound the attempts either: a node that stops reading refuses nothing, and each success earned another token, up to 100,000 attempts in flight.

**Fix.** A slot with over 1,024 unfinished writes has its rates measured. If its load exceeds 1.5 times its best rate for two successive seconds, and it has over 4 s of work, it gets a limit of 2 s of work. The caller's goroutine refuses the rest, without the mutex.
Only one caller or timer of such a slot waits for the mutex at a time. These are single runs on a busy machine, each with about 100,000 increments offered a second, except the first, with 68,000:

| Client | Goodput, % | Uncertain | Freeze p50, ms |
|---|---|---|---|
| Before | 39 | 1,716 | 1,801 |
| One queue for all callers, and refusals under the mutex | 64 | 51,981 | 5,696 |
| **A queue for each hot slot, and refusals before it** | 100 and 87 | 0 | 434 and 380 |

The second design only moved the backlog to the new queue, where freezes waited too. It also took the limit from the peak rate, which a burst of replies inflates.

**Cost.** A load of three times the capacity that ends within about 4 s could drain before its deadlines, and now loses writes from about its third second on. They get `ErrRefused`. An overload of many slots has no such limit.

**Tests.** Those in `write_overload_test.go`.
