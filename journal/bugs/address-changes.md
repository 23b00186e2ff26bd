# Changes of addresses failed in three ways

**Found by** an independent tester (a model) of the operator's commands.

**Symptom.** A node whose disk lacked the latest membership never joined at its new address. An edit of `client_addr` alone left the old one in the slot map. `init` doubled the brackets of an IPv6 host.

**Cause.** A newer file was stored with its edits under its old rank. Only `peer_addr` was compared. Brackets were not removed.

**Fix.** The move starts from the membership that the file encodes, and any address of the node causes it. Commands remove the brackets.

**Tests.** `TestNodeMovesAfterMissingAMembershipVersion`, `TestOnlyCurrentFileOfMovedNodeChangesAddresses`, `TestParseHostsAcceptsCommonSeparators`.

**Cost.** None.
