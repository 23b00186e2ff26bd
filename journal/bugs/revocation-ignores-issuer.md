# Revoking one unused certificate stopped the cluster

**Found by** an independent test of `ef148fdb`. An external root and its intermediate CA both counted from serial number 1000, so the revocation of the first leaf also revoked the intermediate. A list of version 1, which `openssl ca -gencrl` writes by default, kept nodes from starting.

**Cause.** Entries were keyed by serial number alone, so that the built-in CA can list the certificates of a retired predecessor. Go's parser accepts only version 2.

**Fix.** A serial number of up to 64 bits is keyed with its issuer. The built-in CAs' are random and longer, and stay without one. A list of version 1 gets the missing field before it is parsed, and its signature is checked on the original bytes.

That first fix had a regression, which a review found. `cert revoke` and the membership commands sign all entries again with the built-in CA, so beside an external CA a revoked certificate was accepted again, and a new revocation of one had no effect.
Such an entry now names its issuer, in the extension of RFC 5280. Earlier releases ignore that.

**Tests.** `TestRevocationKeepsTheIssuerOfACountedSerialNumber`, `TestCountedSerialNumberIsRevokedOnlyForItsIssuer` and `FuzzChangedListIsRefusedOrEqual`.
