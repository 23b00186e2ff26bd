# A script's read of the wrong type got a size error

**Found by** a model's review of the limits of scripts, by reading.

**Symptom.** In a script, `HMGET` of eight fields of a string of 1 MiB failed with "size of the data that the script reads", instead of `WRONGTYPE`.

**Cause.** The estimate of the reply's size preceded the check of the type, and counted the string once for each field.

**Fix.** A value that the command refuses adds nothing to the estimate, for every read command.

**Test.** `TestScriptReadOfWrongTypeIgnoresSizeOfValue` failed before.
