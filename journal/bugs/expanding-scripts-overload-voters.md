# Short scripts that wrote megabytes overloaded the voters

**Found by** the author (a model) of [the same fix for `SETRANGE`](setrange-escapes-origin-limits.md).

**Symptom.** 300 connections sent scripts that each wrote or returned 1 MB. Many got `UNCERTAIN`, and voters exceeded their `memory_limit`.

**Cause.** The origin's memory is what limits large writes to a rate that the feeds carry, and it counted only the arguments. The leaders' commit windows grew until the origin had fallen behind their logs.

**Fix.** Once a leader has refused a script, the origin charges it the mean expansion of its recent entries. Until then, each leader limits the large expansions that are not yet visible to half of what an origin may have in progress.

Four nodes of 256 MiB on four CPUs, with round trips of 200 ms, for 4 s:

| Script | | `UNCERTAIN` | Largest voter, MiB | Slowest check, ms |
|---|---|---|---|---|
| Writes 1 MB | Before | 301 | 313 | 205 |
| | Only the origin's charge, two runs | 181; 0 | 287; 206 | 202; 26 |
| | Both limits, two runs | 0; 0 | 204; 202 | 22; 27 |
| Returns 1 MB | Before | 182 | 270 | 42 |
| | Both limits | 0 | 209 | 15 |
| Writes 4 MB | Before | 71 | 404 | 323 |
| | Both limits | 48 | 210 | 47 |

One entry of the last script exceeds a leader's limit by itself, and three leaders then still outrun the origin's feed during the first calls.

**A regression of the first fix,** found by an independent tester (a model): it charged the mean without a refusal. One call that returned 1 MB got 353 of the next 500 small calls refused in an idle cluster, and other clients' `SET`s too.
The table is of that version. With the present one, that tester's script had no refusal, and one run of each 1 MB script had no `UNCERTAIN` and at most 214 MiB.

**Tests.** `TestLargeEntriesWithoutAnOverloadGetNoCallRefused`, `TestLeaderLimitsUnforeseenLargeEntries` and `TestOriginLimitsScriptsThatWriteLargeValues`. The latter overloads the leader with the script before one burst.
Its other burst, of an unknown script, is an expected failure.

**Cost.** These scripts complete at the rate of `SET`s of their size: about 65 in the 4 s instead of 176, against 50 for `SETRANGE`. The leader's limit also applies to commands such as `EXPIRE` on large values.
After such an overload, the script gets its small calls refused as early.

## What remains

`first-large-scripts-get-uncertain`. A leader releases an entry's charge when the entry is visible, which needs only the origin's acknowledgement of the intent. Within the second for which proposals wait,
three leaders thus append 57 to 180 MB, while the voters keep only 12 to 24 MB of log. On real processes, 5 of the calls of 4 MB got `UNCERTAIN` in one further run, with a peak of 157 MiB.

**An attempt** kept each entry charged for a whole second. In the simulator, with 256 MiB, round trips of 200 ms and 300 first calls (two seeds):

| Each call writes | Succeeded | `UNCERTAIN` | With the attempt: succeeded | `UNCERTAIN` |
|---|---|---|---|---|
| 1 MB | 54, 57 | 3, 0 | 28, 28 | 0, 0 |
| 2 MB | 34, 29 | 15, 20 | 18, 18 | 0, 0 |
| 4 MB | 17, 19 | 28, 27 | 12, 12 | 0, 0 |

It was not kept. By arithmetic it limits each leader of that size to about 5 MB a second of all large expansions, `EXPIRE` included, also on a local network.
And five leaders, or entries of 16 MiB, would still exceed the log. The charge should last until the origin has received the entry, which no message tells the leader.
