# Three commands mishandled credential files

**Found by** independent testers (models) of access control and of the tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an interrupted `rotate-password`, `retire-passwords` locked the user out | The stored password was never saved | It is saved as `USER.password.pending` before the request, and `retire-passwords` refuses while that file exists | `TestRotationWithUnknownOutcomeKeepsPasswordAndBlocksRetirement` |
| `node replace` overwrote an external CA's certificate | It always issued one from the CA of `init` | No certificate is issued from a CA that `ca.crt` lacks. The existing one is verified and kept | `TestCertificateOfExternalAuthorityIsKept` |
| A node did not start without the users.toml that it ignores | It read the file before its settings | It needs the file only if its settings have no users | `TestNodeThatMissedRemovalsObeysNoRemovedUser` |

**Cost.** None known.
