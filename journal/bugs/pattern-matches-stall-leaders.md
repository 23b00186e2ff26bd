# `HSCAN` in watched transactions stalled reads at every site

**Found by** an independent test of ef148fdb.

**Symptom.** 64 connections sent watched transactions with an `HSCAN` whose pattern backtracks for 80 ms. Reads of an idle key at other sites took up to 3.9 s, because leases lapsed.

**Cause.** The leader's engine runs such a match. Only one step of one range was bounded, after the work, and nothing bounded the sum.

**Fix.** A request with a pattern match waits for the budget of scripts, and is charged the upper bound of its match. A long one is no longer evaluated a second time to drop its schedule.

**Test.** `TestLeaderThrottlesSlowPatternMatches`.

**Cost.** Such a request can get `TRYAGAIN`, like a script. One match at the limit still occupies the engine for about 0.3 s. The limit stays, because a lower one would fail commands that work today.
