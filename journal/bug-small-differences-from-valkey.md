# Four small differences from Valkey

**Found by** an independent tester (a model) of the clients, with 88,380 random commands against Valkey 9.1.

| Symptom | Fix | Test |
|---|---|---|
| `GETEX` refused a repeated option | The receiving node drops all but the last repeat, because an older leader would reject the request | `TestLastRepeatOfExpiryOptionCounts` |
| `EXEC x` left the transaction open | It discards the transaction | `TestExecWithArgumentDiscardsTransaction` |
| `MATCH **` matched the empty key | Only `*` does | `TestOnlySingleStarMatchesEmptyKey` |

The fourth stays: a `[` range compares bytes over 127 as unsigned. The same matcher decides users' key patterns, so a change could widen a permission. docs/redis.md lists it, and `TestRangeWithByteOver127MatchesAsInValkey` is its expected failure.

**Cost.** None known.
