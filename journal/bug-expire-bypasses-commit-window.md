# A pipeline of `EXPIRE` bypassed the commit window

**Found by** an independent tester (a model), at `6c9afc7`.

**Symptom.** An outage at every site, without a fault: 1,500 `EXPIRE`s of 100 KB values at 50 Mbit/s, or 32,000 of 2 KB values at 20 Mbit/s.

**Cause.** The rate and both windows counted the request, but the entry contains the value, and the reply. That excess was only a debt, which allowed 32 MB at an idle leader, and was ignored up to 4 KiB.

**Fix.** After the evaluation, the excess of any command [waits for its own credit and window](../docs/policy.md#admission). A shared window would deadlock on the admitted writes behind the waiting one.
The origin's window counts an estimate of the excess.

Simulated on `world8`, with one bulk origin and every uplink limited, beside 50 small writes and 200 reads a second for 16 s (one run before, four after):

| Burst | `UNCERTAIN` in the burst | Failed other writes | Failed reads |
|---|---|---|---|
| 600 of 100 KB at 48 Mbit/s | 600, then 0 to 116 | 470, then 0 | 404, then 0 |
| 8,000 of 2 KB at 20 Mbit/s | 7,473, then 0 to 501 | 554, then 0 to 2 | 583, then 0 |

What remains is `write-overload-of-slow-links`: as many `SET`s got up to 21 and 1,061 `UNCERTAIN`s.

**Tests.** `TestEntriesThatExceedTheirRequestsDoNotFillASlowUplink` (all four cases fail without the fix), `TestExpireBurstOnFastLinksIsNotRefused`, `internal/policy/excess_test.go`.

**Cost.** Such commands are now paced like `SET`s of their values. With unlimited links, the first burst takes 3.2 to 3.8 s instead of 0.7 s (`SET`: 3.1 to 3.9 s), and a client that is no bulk pipeline can get `TRYAGAIN` in it.
The origin's later writes to the range wait behind them for up to 1 s.
