# The script fuzzer expected equal random numbers

**Found by** a run of `FuzzScript` of 176,000 inputs, which generated `return{math.random(2)}`. CI's 5,000 inputs could have included it.

**Cause.** The fuzzer runs each script twice and compares the replies, but [`math.random` differs in each run](random-numbers-repeat-across-keys.md).

**Fix.** The two compared runs start with `math.randomseed(0)`. A third run of the unchanged source still checks for internal errors. The corpus has a script that calls `math.random`.
