# valkey-go resent a refused read after its pipeline's later write

**Found by** an independent tester (a model) of the clients, in the library's code.

**Symptom.** If the `GET` of the pipeline `GET key`, `SET key later` got `TRYAGAIN_PIPELINED`, the cluster client returned `later` for it.

**Cause.** The library matches error codes by prefix, and resends reads.

**Fix.** The documented writer has `DisableRetry`. The server cannot tell the resend from a new read. A code with another prefix would protect the default settings too, but break applications that match `TRYAGAIN`.

**Cost.** The writer's reads return their errors to the application.

**Test.** `checkValkeyGo` in `test/clients`, which injects the refusal.
