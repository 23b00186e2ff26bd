# `changes` ignored `--timeout` at its start

**Found by** an independent tester (a model), as a lead.

**Symptom.** Started while every node was down or loading, `changes` exited at once with "no node serves the change stream". The cursor stayed intact.

**Cause.** `Connect` asked each node once. The timeout applied only to the read that followed.

**Fix.** `changes` and `export` warn, and repeat that step for `--timeout`. A wrong password, deployment, site or certificate still fails at once.

**Tests.** `TestConnectWaitsForUnavailableNode`, `TestConnectDoesNotRetryWrongPassword`, `TestConnectRetriesEndAtTimeoutOrCancellation`.

**Cost.** With a stopped cluster or wrong addresses, the error comes after `--timeout`.

A tester of that fix showed that SIGTERM during the wait gave status 1. It now gives 0, as it does later (`TestSignalBeforeFirstAnswerEndsChangesButFailsExport`).
With paused nodes the error came late: see [changes-timeout-ends-late.md](changes-timeout-ends-late.md).
