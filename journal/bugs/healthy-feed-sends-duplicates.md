# A healthy feed delivered entries twice

**Found by** `TestFeedIsSpreadOverVoters` at `fe4a557`. With other seeds it failed 4 times in 12.

**First cause.** A holder follows a backup source once its source is silent for 10 ms longer than recently. With sparse writes the gaps are random, up to the 60 ms between two answers to renewals.
Their decaying maximum fell to 37 to 49 ms, so an ordinary gap counted as a silence.

**Second cause.** A voter reports its followers as a rounded number. Its load settled at 8.5, where each range that left let one other enter, after a random delay of up to 4 s.

| Change | Failed seeds | Last change of source | Slowest read at a voter's failure: median and maximum of 6 runs |
|---|---|---|---|
| None | 4 of 12 | 23.4 s | 34 and 62 ms |
| A silence takes 70 ms if the usual gap exceeds 25 ms | 0 of 24 | 24.8 s | 55 and 90 ms, so rejected |
| The same above 33 ms | 1 of 24, by the second cause | 27.4 s | 25 and 80 ms |
| That, and a hysteresis of 1/8 in the rounding | 0 of 72 | 21.7 s | Not compared |

**Cost.** With sparse writes, a backup source starts up to 27 ms later. The busiest voter sends 1.17 to 1.24 times the mean. Shorter usual gaps can still cause a false silence, which costs only duplicates.

**Test.** `TestSilenceDependsOnDensityOfMessages` and `TestReportedFeedLoadHasHysteresis`.
