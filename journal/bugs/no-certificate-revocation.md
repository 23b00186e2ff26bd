# Clients accept a removed node's certificate

**Found by** a review of the documented limits, by a model.

**Symptom.** After `node replace --new-name`, a client still completes TLS with the removed node and sends it its password. Members refuse that certificate, as promised.

**Cause.** A stock client checks the chain, the host name and the expiry. None of them changes at a removal.

**Not fixed,** because no member takes part in that handshake: the client has the same `ca.crt` and receives the same bytes before and after the removal. Each remedy is a new feature.

| Remedy | Needs |
|---|---|
| A revocation list, or stapled OCSP | A signer with the CA key, which no node has, and code or files at every client. Go's TLS checks neither |
| Certificates that last hours | An online CA with automatic renewal, whose outage would stop the cluster |

Replacing the CA does revoke the certificate, without a restart.

**Test.** `TestRemovedAdminAndRemovedNodeLoseAllAccess` has the expected failure.

**Cost.** None: it is not fixed.
