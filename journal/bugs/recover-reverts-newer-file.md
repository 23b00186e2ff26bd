# `recover` reverted the `cluster.toml` of a concurrent command

**Found by** an independent tester (a model), in a run with random operations.

**Symptom.** `node replace` started 0.3 s after `recover --if-lossless`, and wrote membership version 3. `recover` then wrote version 2 over it. No key was affected.

**Cause.** `recover` compared with, and took its settings from, the file as it was at the command's start.

**Fix.** It shares the update of the membership commands, which reads the file again and keeps a newer one. The file has no lock, so two updates within the few milliseconds between that read and the rename can still collide; `node resume` repairs that.

**Test.** `TestRecoveryKeepsNewerFileOfConcurrentCommand`. **Cost.** None.
