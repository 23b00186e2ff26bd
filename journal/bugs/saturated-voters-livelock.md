# Very slow voters never served after a restart of all nodes

**Found by** the simulator ([restart.md](../restart.md)).

**Symptom.** With one record per range and second between voters, no node was ready after 60 s.

**Cause.** Rounds of R6 and leaderless reports were repeated at a fixed rate, which alone exceeded that capacity.

**Fix.** A saturated node starts rounds and the elections of idle ranges in batches. It sends a recovery query behind each batch, which every release answers, and the delay of the answers
sets the size of the next. Under overload, reports slow down with the age of the election, and heartbeats and second candidates wait for a candidacy.

| Attempt | One record per range and second | A quarter of that |
|---|---|---|
| A backoff by the count of consecutive late rounds | Livelock | |
| A random delay after a late answer | Serves after 47 to 58 s | Livelock |
| A rate that late answers halve (one seed) | 16 s | 13 of 128 leaders after 80 s. The first late answer came behind a queue of 16 s |
| Batches with a probe (chosen; one seed) | 12 s | 48 s |

**Tests.** `TestRestartOfVotersThatRecoveryRoundsSaturate`. Ten seeds serve at both rates.

**Cost.** A saturated voter needs up to 64 batches for its ranges. Under overload, a lost append is repeated 800 ms later.

**[Fixed later](../saturated-voters.md).** Saturated voters still failed reads (`TestReadsSucceedBesideSaturatedVoters`). Four times fewer lease requests to a late voter changed nothing: 1,556 failed reads instead of 1,564.
No policy covers every shortage. A holder cannot tell voters that answer after 4 s from a partition behind which they commit writes, so it must refuse. Cheaper leases would only move the limit.
