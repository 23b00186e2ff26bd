# A write with a TTL exceeded the failover bound

**Found by** an independent tester (a model) of the fix for unscheduled writes in postponement-shortens-ttl.md, which caused it.

**Symptom.** Without a clock source and at round trips of 350 ms, a `SET EX` took up to 2.19 s in a failover, against 1.84 s without `EX`.

**Cause.** Its lead of a round trip adds to the wait for the width of the expiry interval, which is another.

**Fix.** After a voter's failure, a new leader omits that lead for a quarter of the period. That applies to fresh writes too, because a delayed one would wait behind them.

**Test.** `TestWriteWithTimeToLiveKeepsFailoverBoundWithoutClockSources`. In the simulator at 430 ms, the slowest write of 30 failovers fell from 2,161 to 1,730 ms, which equals that without a TTL.

**Cost.** Reads can miss those writes for a one-way delay after their TTL has begun. That is part of `ttl-counts-from-proposal`.
