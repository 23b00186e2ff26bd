# A malformed recovery answer stopped its receiver

**Found by** `FuzzArbitraryInput`, in a run of all checks.

**Symptom and cause.** The validation of an answer looked up its last entry before it had checked the indexes. If those overflowed, the lookup in the packed log panicked. Only a defective peer sends such an answer.

**Fix.** The overflow is rejected first. **Test.** The fuzzer's input `f2b88a0d3577803b`, which failed before. **Cost.** None.
