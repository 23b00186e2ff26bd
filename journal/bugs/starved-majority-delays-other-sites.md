# A starved majority of the voters fails writes and delays reads at other sites

**Found by** the [runs at the peak](../time-at-the-peak.md), and by other seeds of `TestOverloadOfStarvedVotersDelaysFewReads`.

**Symptom.** With 55, 55 and 33% of steal at three of five voters, 3 of 12 seeds fail 2 to 5% of 3,500 writes a second. At 4,000 a second, each of three seeds failed 9 to 13%.
The slowest read at a site without steal takes 40 to 343 ms.

The overload test has three voters at 62 to 64%, and allows a read p99 of 250 ms. Of seeds 1 to 128, three exceed that (55, 115 and 128), with 280 to 301 ms, and no read fails. The slowest read of seeds 1 to 32 took 1,298 ms.
So an engine change that shifts that test's run fails it with a probability of about 2%.

**Cause.** Every commit, release and lease needs one of the starved voters, which stall for up to 300 ms. In seed 55, nearly all the slow reads of the overload have the cause `forward`: the healthy sites lose their leases for a moment, and then wait for a voter.

**Not fixed.** [Earlier attempts](starved-voter-keeps-leading.md) failed. Longer grants would cover the stalls, but delay writes after each failure of a holder; that was not built.

**Test.** `TestStarvedMajorityOfVotersDelaysNoOtherSite` is expected to fail.
