# Scripts of different keys got the same random numbers

**Found by** an independent test of `ef148fdb`. Without a fault, 40% of 800 random codes of 128 bits repeated that of another card.

**Cause.** The seed was the visibility time and the entry's index. All leaders share one grid of times, so two ranges at the same index had one seed, which was also folded to 32 bits.
`HRANDFIELD` had the same mistake: its seed was the time and the reply's length, so a script that called it repeatedly always got one field.

**Fix.** Both use the process's generator. A derived seed was never needed: only the leader evaluates a write, and the log carries the result.
Mixing the key into a seed of 48 bits was rejected, because two of about 16 million runs would still get one sequence. `math.randomseed` still selects Valkey's sequence.

The other source that a script can reach is `TIME`, which docs/scripts.md describes. The addresses that `tostring` prints are counted, and `os.clock` is missing.

**Test.** `TestRandomRepliesDifferAtEqualTimesAndIndexes`.
