# Import and restore stopped when a site left their keyspace

**Found by** an independent test of `ef148fdb`. Both exited with `WRONGSITE`, although three sites served. A key that the selected `--site` never serves, by contrast, was reported as "can be run again".

**Cause.** The writer took every `WRONGSITE` as permanent, and the command took every error as temporary.

**Fix.** Without `--site`, the router tries another site. With it, the error is `bulk.ErrOtherKeyspace`, and names the flags.

**Test.** `TestWriteContinuesAtAnotherSiteAfterItsKeyspaceHasMoved`.
