# Credentials as files, with roles and polling reload

The problem: an edge reader must not be able to unfreeze a card, a node must not be able to pose as another, and neither
check may slow a local read. Set-up has to be one command, or operators will turn it off.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Node identity | Common name plus `OU=leasekv node` | A SAN, which `tls.Config.ServerName` checks for free: hosts are SANs too, so a node on a host named `london-0` would pass as node `london-0` |
| Peer verification | `VerifyConnection` against the current bundle | `RootCAs`, which is fixed when the configuration is made and so misses a CA rotation |
| Certificate files | Certificate and key in one file | Two files cannot be replaced atomically, so a reload could pair a new certificate with an old key |
| Reload | Read three small files each second and compare the bytes | SIGHUP needs a second step on each host; modification times and inotify miss some symlink swaps |
| Passwords | 130 random bits, SHA-256 | bcrypt: it protects only weak passwords, and lets an unauthenticated client use up CPU time |
| Revocation | One `User` object per password, whose permissions a reload swaps atomically | Checking only at `AUTH`: pooled connections live for weeks, so a removed user would keep its access |
| Users | A file on each node | A replicated table: a node could then not authenticate its operator while it has no quorum. The cost is that the operator copies the file. [Replicated settings](replicated-settings.md) later replaced this |
| Later membership | Encoded inside `cluster.toml` | A second file, which can be forgotten or be out of step |

Only the chosen designs were built; the others were rejected by argument.

## Numbers

`init` for 1,000 nodes takes 0.6 s and `cert issue --all` 0.5 s (one run each, on a shared machine). Most of the CPU time
is in the kernel, so 32 certificates are written at once.

## What went wrong

- `x509.CertPool.AppendCertsFromPEM` skips a truncated block without an error, so a half-copied bundle would drop a CA.
  The bundle has its own strict parser.
- Errors in `cluster.toml` quote the line. In the users file that would log a password pasted there by mistake, so those
  errors give only the line number.
- `http.CrossOriginProtection` allows every GET, but a GET starts a CPU profile. The guard checks those separately.
- The first hosts parser accepted `london` and `LONDON` as two sites, and made both voters. Feeding it respelled copies
  of a sample found this; it is now an error.
- The transport and the certificates each passed their tests while the node did not yet connect them, so for some
  commits a secured cluster had plaintext peers. The end-to-end test now makes a TLS connection to the peer port.
