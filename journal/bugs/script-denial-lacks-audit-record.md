# A script's denied write had no audit record

**Found by** an independent test of `ef148fdb`.

**Symptom.** Ten scripts that tried to delete a key outside the user's `--write-keys` got `NOPERM`, with no `audit: command denied` and no count.

**Cause.** Only the client's connection recorded denials. A script's writes are checked by the leader, and `redis.pcall` can hide the error from the reply.

**Fix.** The outcome of an evaluation has a flag. The leader records it when it appends the entry, and not at each evaluation, of which a request can have several. It shares the connections' counter and rate limit.
Recording at the client's node would give the address, but needs a new format of entries. The record names that node instead.

**Tests.** `TestDeniedWriteOfScriptHasAuditRecord` and `TestLeaderReportsDeniedWriteOnce`.

**Cost.** If the leader fails before the entry is replicated, the next one runs the script and records it again. Recording at the commit could instead miss it.
