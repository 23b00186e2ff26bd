# Revocation of certificates

## Problem

Clients accepted a removed node's certificate for up to two years, and [sent it their passwords](bugs/no-certificate-revocation.md). A member's stolen key needed a new CA.

No member takes part in that handshake. A client with unchanged files receives the same bytes before and after the removal, so only a new file or its clock can make it refuse.
That gives one remedy for each kind of client.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Format | An X.509 list in `ca.crl`, which another CA can write too | Blocks in `ca.crt`: b1d367f refuses such a bundle. Names with a cut-off time: they depend on the issuer's clock |
| Renewed certificates | `private/issued` records each before its key is written | Revoking only the current file leaves earlier keys valid |
| Matching | By serial number, which is random | By issuer too: `rotate-ca` discards the old key while its certificates are still in use |
| Age of the list | Ignored. A process only adds entries | An expiry makes an outage of the signer stop consensus |
| Open connections | A timer each second, with a weak pointer to the connection | A registry needs a hook in each owner's close path |
| Stock clients | Certificates of three days for the client ports, from a second CA | From the same CA: a stolen node certificate names the same host, so nothing is gained. An intermediate: existing CAs have path length 0 |
| Expired client-port certificate | The port returns to the node certificate | Keeping it also stops the proxy and the Go client, which check the list |

The CAs of earlier releases lack the key usage `cRLSign`, which Go demands both to sign and to verify. The signer sets it on a copy, and the verifier checks only the signature.

Short-lived certificates are not the default, because without a renewal job stock clients would fail after three days.

## Cost

Each list reads its file once a second, and each connection does one map lookup a second. Issuing writes a second file. None of this was timed.
The operator distributes `ca.crl` like `ca.crt`. Nodes could relay it, since it is signed; that is not built.
