# A pipeline of `EXPIRE` bypassed the commit window

**Found by** an independent tester (a model), at `6c9afc7`.

**Symptom.** An outage at every site, without a fault: 1,500 `EXPIRE`s of 100 KB values at 50 Mbit/s, or 32,000 of 2 KB values at 20 Mbit/s.

**Cause.** The rate and both windows counted the request, but the entry contains the value, and the reply. That excess was only a debt, which allowed 32 MB at an idle leader, and was ignored up to 4 KiB.

**Fix.** After the evaluation, the excess of any command [waits for its own credit and window](../../docs/policy.md#admission). A shared window would deadlock on the admitted writes behind the waiting one.
The origin's window counts an estimate of the excess.

Simulated on `world8`, with one bulk origin and every uplink limited, beside 50 small writes and 200 reads a second for 16 s (one run before, four after):

| Burst | `UNCERTAIN` in the burst | Failed other writes | Failed reads |
|---|---|---|---|
| 600 of 100 KB at 48 Mbit/s | 600, then 0 to 15 | 470, then 0 | 404, then 0 |
| 8,000 of 2 KB at 20 Mbit/s | 7,473, then 0 to 501 | 554, then 0 to 2 | 583, then 0 |

What remains is `write-overload-of-slow-links`: as many `SET`s got up to 21 and 1,061 `UNCERTAIN`s. With limited downlinks instead, the bursts got up to 231 and 1,493 (before: 600 and 7,242; `SET`: 5 and 123),
and up to 48 other writes and 2 reads failed (before: 316 and 59; `SET`: 74 and 0).

**A regression of the first fix,** found by another tester: an idle cluster refused 5 of 8 pipelined `EXPIRE`s of 1 MB values, and logged reads of them. Logged reads of 2 KB were refused beside an overload.
Large excesses now have a burst of 16 MiB, small ones their own limits, and small entries without writes the highest. The tester's script for the idle cluster passes.
While large ones had that priority too, a third tester saw logged reads of 1 MB at 50 Mbit/s fail 39 of 399 small writes at other sites. Now 5 of 535 fail, and over half of those reads are refused (`TestOnlySmallRepliesPassAFullExcessWindow`).

**Tests.** `TestEntriesThatExceedTheirRequestsDoNotFillASlowUplink` (all four cases fail without the fix), `TestExpireBurstOnFastLinksIsNotRefused`, `internal/engine/policy/excess_test.go`.
`TestIdleClusterAcceptsAShortPipelineOnLargeValues` and `TestSmallRepliesAreNotRefusedBesideAnOverloadOfExpires` fail with the first fix.

**Cost.** Such commands are now paced like `SET`s of their values. With unlimited links, the first burst takes 1.6 to 2.1 s instead of 0.7 s (`SET`: 3.1 to 3.9 s). A client that is no bulk pipeline can get `TRYAGAIN` in a larger one, also for a large logged read.
The origin's later writes to the range wait behind them for up to 1.5 s. A node reads such a bulk pipeline at once, so on slow links its commands that are left after 10 s get `TRYAGAIN`.
