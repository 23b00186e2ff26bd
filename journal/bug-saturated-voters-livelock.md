# Very slow voters never served after a restart of all nodes

**Found by** the simulator ([restart.md](restart.md)).

**Symptom.** With one record per range and second between voters, no node was ready after 60 s.

**Cause.** Rounds of R6 and leaderless reports were repeated at a fixed rate, which alone exceeded that capacity.

**Fix.** Under overload, a late answer postpones the next round by a random time of up to four periods, and reports slow down with the age of the election. A backoff by the count of consecutive late rounds did not end the livelock.

**Tests.** `TestRestartOfVotersThatRecoveryRoundsSaturate`. Twelve seeds serve after 47 to 58 s.

**Cost.** An overloaded voter may recover up to four periods later.

**Not fixed.** At a quarter of that rate the livelock remains, and saturated voters still fail reads (`TestReadsSucceedBesideSaturatedVoters`). Votes, answers and grants must arrive within fixed times. A window of rounds and elections that follows the delay of the answers would lower the limit further.
