# One keyspace's state decided another's availability

**Found by** an independent test of `ef148fdb`.

**Symptom.** With TLS, a forwarding site that was cut off together with a region refused that keyspace after 20 s without a command. And an exclusion from a regional keyspace moved 50 of 50 global reads to another site.

**Cause.** The forwarding site's streams to the keyspace's voters closed when idle, so its users' confirmation lapsed, and the commands that would have reopened them were refused first. The slot map had one exclusion flag for all engines, and applied it only to `global`.

**Fix.** An engine opens streams to the voters of every keyspace that its site serves. Each keyspace's flag takes its own engines' exclusion.

**Tests.** The scenario `idle-forwarding-site-is-cut-off-with-the-region`, and `TestExclusionConcernsOnlyItsKeyspace`.

**Cost.** Each node of a forwarding site renews one lease stream with each voter of one range of that keyspace.
