# Four small differences from Valkey

**Found by** an independent tester (a model) of the clients, with 88,380 random commands against Valkey 9.1.

| Symptom | Fix | Test |
|---|---|---|
| `GETEX` refused a repeated option | The receiving node drops all but the last repeat, because an older leader would reject the request | `TestLastRepeatOfExpiryOptionCounts` |
| `EXEC x` left the transaction open | It discards the transaction | `TestExecWithArgumentDiscardsTransaction` |
| `MATCH **` matched the empty key | Only `*` does | `TestOnlySingleStarMatchesEmptyKey` |
| A `[` range in `MATCH` compared bytes over 127 as unsigned | It compares signed bytes, as Valkey does on x86-64 | `TestRangeWithByteOver127MatchesAsInValkey` |

The patterns of users, of `visibility.unscheduled_keys` and of the change stream stay unsigned. They are stored, and a change could widen a permission.

**Cost.** None known.
