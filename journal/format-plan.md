# One format change for recovery, rolling upgrades, backup and settings

The upgrade from disk format 1 and wire version 5 needs a full stop, so everything that needs a new format was listed first.

| Need | Format | Why no second stop is needed |
|---|---|---|
| Files bound to a node | Owner in every file header | Part of disk format 2 |
| Generations, fences, former voters | Versioned, opaque metadata beside each Raft log | The engine can extend it without a change of the log's format |
| Unique histories | Nonce and epoch in the term; lineage in range metadata 2 | Terms of format 1 are just small terms. A change cursor is a position, so a replaced history is detectable |
| Rolling upgrades | Records with lengths, and a negotiated version | Wire version 6 is the first that negotiates |
| Timestamps and users of writes | A new entry kind | An entry's first byte is its kind, so old entries stay readable |
| Users and settings | Reserved keys, and node metadata in the log | Ordinary entries. A [separate document](replicated-settings.md) was built instead |
| Request IDs | An ordinary key with an expiry | Ordinary entries |

## Cluster version 10

The fixes after `ef148fdb` share one version, which was added before any of them, so that each could test its form against versions 8 and 9.
Version 8 stays supported: dropping it would remove no format, because the data of every release must still open, and it would cost the users of `b1d367f` a second rolling upgrade.
A tenth of the simulator's seeds start at version 9 and finish the upgrade among their faults, beside the fifth that start at version 8.
docs/network.md lists the forms.
