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

**Tests.** `TestLargeEntriesWithoutAnOverloadGetNoCallRefused`, `TestLeaderLimitsUnforeseenLargeEntries` and `TestOriginLimitsScriptsThatWriteLargeValues`. The latter now overloads the leader with the script before its burst. It had expected the origin to refuse
the first calls of an unknown script, which look like those of a small one.

**Cost.** These scripts complete at the rate of `SET`s of their size: about 65 in the 4 s instead of 176, against 50 for `SETRANGE`. The leader's limit also applies to commands such as `EXPIRE` on large values.
After such an overload, the script gets its small calls refused as early.
