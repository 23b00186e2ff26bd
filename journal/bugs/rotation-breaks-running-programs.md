# The documented rotations broke running programs

**Found by** an independent test of `ef148fdb`. After a rotation of the CA, the next restart of a node failed every call of a Go client with `LoadTLSConfig`, and ended backups and change streams. The rotation of a password ended the last two.

**Cause.** There were two ways to load the bundle, and only the one of the proxy and of `ConfigPath` read it again.

**Fix.** There is one. Both places that dial call `RefreshTLSConfig`, which finds the bundle's path by the configuration's pool. Verifying in `VerifyConnection` would need no such table, but it does not get the host of an IP address.
The change stream reads its password file for each request. The Go client's commands, `import` and the writes of `restore` still read it once.

**Tests.** `TestLoadedTLSConfigFollowsARotationOfTheCA` and `TestAccessFollowsItsPasswordFile`. They need the new functions, so only the scripts of the finds were seen to fail.
