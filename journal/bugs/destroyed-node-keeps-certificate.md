# The key of a destroyed node regained its rights

**Found by** an independent test of `ef148fdb`.

**Symptom.** After `recover --destroyed sydney` and `site add sydney`, the lost machine's key added a user, who deleted a freeze flag.

**Cause.** Only the `node` and `site` commands revoked certificates, and a certificate identifies a member by its name alone.

**Fix.** `recover` revokes them with the same function, before it rewrites `cluster.toml`. A command that reuses a name first revokes that name's earlier certificates, which covers removals by earlier releases.
A second operator's machine used to report a revocation after `node replace` although it had kept the only certificate that it knew; it now says that it revoked none.
A node ID in the certificate would also work without `ca.crl`. It was not built: released certificates and those of other CAs lack it, and a replacement would always need the CA key.

**Tests.** `TestOperatorRemovesUserAndRecoversWithoutMajority`, `TestReusedNameRevokesTheCertificateOfTheFormerNode` and `TestRevocationCoversRenewedCertificatesAtEveryPort`.

**Cost.** The operator must distribute `ca.crl` after these commands too.
