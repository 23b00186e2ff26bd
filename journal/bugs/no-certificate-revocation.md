# Clients accept a removed node's certificate

**Found by** a review of the documented limits, by a model.

**Symptom.** After `node replace --new-name`, a client still completes TLS with the removed node and sends it its password. Members refuse that certificate, as promised.

**Cause.** A stock client checks the chain, the host name and the expiry. None of them changes at a removal.

**Fix.** A signed revocation list, and short-lived certificates for clients that read none; see [the design](../certificate-revocation.md).

**Tests.** `TestRemovedAdminAndRemovedNodeLoseAllAccess` and `TestRevocationEndsOpenConnectionsUntilNodeHasNewCertificate`.

**Cost.** One more file to distribute after a removal.
