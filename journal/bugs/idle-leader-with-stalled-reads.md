# An idle leader whose disk stalls reads keeps its leadership

**Found by** an independent tester (a model) of the refusal of late renewals.

**Symptom.** With the leader's reads, writes and syncs delayed by 6 s, 30 of 30 `PERSIST`s of uncached keys at a non-voter got `TRYAGAIN` after 3.2 s, and a plain `SET` from that node took 3.0 s. `15a9483` does the same.
None failed if only writes and syncs were delayed, or if another node sent one plain `SET`.

**Cause.** `findImpairment` notices a stalled disk only through writes. A conditional write first loads its records, and its origin's later writes of the range wait behind it, so no log write starts.

**Fix.** A load that exceeds the silence timeout causes one small log write, which the existing check times. A slow load on a working disk thus costs one sync, and no transfer.
The age of the oldest load could count as an impairment, but it includes the wait behind other reads, and the repair of a damaged record.
Ordinary load could then cause transfers, so that was rejected without being built.

**Test.** `TestConditionalWriteSucceedsAtIdleLeaderWithStalledReads`.
