# Reads waited over 150 ms when four voters split two to two

**Found by** `TestReadsThroughOneFault`, after an added keepalive message had shifted its random delays.

**Symptom.** A voter crashed and lost its packets in flight, and a read at an untouched site waited 156 ms.

**Cause.** Two voters had the lost acknowledgement and released the entry, and two postponed it. Reads then wait for the last postponement,
which reached a one-way delay plus 75 ms ahead. [disagreeing-voters.md](../disagreeing-voters.md) had recorded this case.

**Fix.** A postponement is repeated every 25 ms instead of 50, and so reaches 25 ms less far. The split itself remains: avoiding it would
need a lead that is longer by a one-way delay between voters, for every write.

The steps of that test with a lossy voter fault, for the odd seeds from 7 on:

| Version | Seeds | Over 150 ms | Median, p90 and maximum of the slowest read, in ms |
|---|---|---|---|
| 15a9483 | 45 | 1 | 58, 117, 151 |
| Before the fix | 45 | 4 | 59, 125, 155 |
| A minimum lead of 7/5 round trips (not kept) | 45 | 1 | 50, 116, 162 |
| The fix | 91 | 0 | 44, 102, 146 |

The shorter promises exposed a second cause. Voters stopped postponing a failed leader's orphaned intent once they had committed the next leader's entry,
which the holder's source may do a one-way delay later. They now go on for that long. Of 100 seeds of `TestLeaderCrashesWithEntryInFlight`,
20 failed before both changes, 30 with the first alone, and none with both.

**Test.** `TestReadsThroughOneFault`, unchanged. Its margin is small.

**Cost.** Twice as many promises while a range is postponed, and writes behind an orphaned intent can become visible a one-way delay later. The traffic is not measured. One write took 142 ms longer (1,592 instead of 1,450); in 60 other paired episodes none took over 20 ms longer.

**A changed test.** The quick `TestFailoverTime` then failed on one write of 1.59 s. It applied its target for nine episodes in ten to four episodes, and now runs 64 seeds instead of 2,
with the same limits. Over 60 seeds, 4 of 64 episodes with one faulted voter miss that target with the longer postponement of orphans, and 4 of 62 without it.
An independent checker (a model) rejected 16 seeds, with which 2 of 9 blocks of seeds also fail at 15a9483. With 64, it computed 4% false failures instead of 10%,
and 98% detection of a fourfold miss rate instead of 34%. Over 144 seeds, 8 of 138 episodes miss the target at 15a9483, and 7 of 141 now.
