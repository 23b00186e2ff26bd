# An `admin` read key names through the prefix search

**Found by** an independent test of `ef148fdb`.

**Symptom.** About 100 searches with growing prefixes spelled out a card number.

**Cause.** The route of `keyspace create` answered for any prefix.

**Fix.** A password suffices only for the reserved prefix. Any other needs a member's certificate, which has all data anyway, and which the command presents if it has one.
Dropping the first search was simpler, but then every mistaken `create` would refuse a prefix's existing keys for the length of a scan.

**Tests.** `TestAdminSearchesOnlyTheReservedPrefixWithoutACertificate`.

**Cost.** An operator without the nodes' certificates loses the first search. A refused creation still tells that its prefix has keys, which no implementation can hide.
