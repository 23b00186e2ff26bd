# An import took the start of 1970 for a deadline

**Found by** an independent tester (a model) of the tools, by reading.

**Symptom and cause.** `expires_at` of `0` means no expiry, but the same value printed as a time counted as long past. The record was skipped, and with `--overwrite` its key was deleted.

**Fix.** It is rejected as an unset time, like one in the year 1. **Test.** The case beside that one in internal/datatools/jsonlines/hash_test.go failed before. **Cost.** None.
