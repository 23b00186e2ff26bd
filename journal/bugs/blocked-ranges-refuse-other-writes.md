# Ranges without a majority got other writes refused

**Found by** another developer (a model), on real processes, minutes after [the check for late entries](../stall-amplification.md#the-allowances-hid-a-real-overload) was added. No release has it.

**Symptom.** Half of the ranges lost their majority with writes in flight. 30% of the writes to the other half were then refused for as long as that lasted.

**Cause.** Those entries stayed late indefinitely, so their leader refused new writes. Its other ranges then had no pending entry, and only ranges with one counted towards the share of late ones.

**Fix.** The share is that of all ranges. A range does not count as late without a live majority, or after three lease periods.

**Test.** `TestRangesWithoutAMajorityGetNoOtherWriteRefused`.
