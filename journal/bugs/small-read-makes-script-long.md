# A script that read a few bytes of a large value counted as long

**Found by** an independent test of ef148fdb.

**Symptom.** `EVAL_RO` with `HMGET` of 10 fields of a 25 KB hash takes a few hundred steps. In pipelines of 400, over half got `TRYAGAIN too many long scripts are running`.

**Cause.** The check before a script's read estimated the reply as the size of the value, times the field count for `HMGET`. The same held for `HGET`, `STRLEN`, `TTL`, `GETRANGE` and other small reads.

**Fix.** `estimateReplySize` bounds the reply of each command.

**Test.** `TestScriptWithSmallReadOfLargeValueIsShort`.

**Cost.** A second lookup of each field, if the hash's size times the field count exceeds the limit.
